package retrieval

import (
	"context"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
)

// Source is a server's local data. Its methods are called concurrently and
// must not contact other nodes.
type Source interface {
	// GetBounds returns ErrNotReady until the node has caught up with its
	// peers, so that an empty disk is not taken as evidence of absence.
	GetBounds() (Bounds, error)
	// ListEntries returns up to limit known headers, certified or not, with
	// heights in [firstHeight, lastHeight], in ascending order of height.
	ListEntries(firstHeight, lastHeight uint64, limit int) []Entry
	// GetEntry returns the known header with the given hash.
	GetEntry(hash header.Hash) (Entry, bool)
	// GetJointCertificate returns the joint certificate of that header, or nil.
	GetJointCertificate(hash header.Hash) header.Certificate
	// GetHeldShards returns a bitmap in which bit s is set if AppendHalfRows
	// can serve shard s, from disk or from a block in memory.
	GetHeldShards(h header.Header) uint32
	// ReadRootList returns the block's root list, or ErrNotHeld.
	ReadRootList(h header.Header) (*square.RootList, error)
	// AppendHalfRows appends the left halves of rowCount rows of a shard, or
	// returns ErrNotHeld. firstRow counts from the shard's first row. The
	// caller has validated the range.
	AppendHalfRows(dst []byte, h header.Header, shardIndex, firstRow, rowCount int) ([]byte, error)
}

type server struct{ source Source }

// Serve registers the read protocol's handlers on mesh. The caller also calls ServeEpochStatus.
func Serve(mesh transport.Mesh, source Source) {
	s := server{source}
	options := transport.RequestOptions{MaxSize: maxRequestSize, Public: true}
	handleKind := func(kind transport.Kind, options transport.RequestOptions) {
		mesh.HandleRequest(kind, options, func(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
			decoded, err := decodeRequest(kind, payload)
			if err != nil {
				return nil, err
			}
			if kind == KindGetJointCertificate {
				return slices.Clone(source.GetJointCertificate(decoded.hash)), nil
			}
			if kind <= KindGetLatest || kind == KindWatchCertified {
				return s.answerLookup(decoded)
			}
			return s.answerRead(decoded)
		})
	}
	for kind := KindGetJointCertificate; kind <= KindReadCells; kind++ {
		options.IsBulk = kind >= KindReadRootList
		handleKind(kind, options)
	}
	options.IsBulk, options.Wait = false, newHeadWatcher(source).waitForBlock
	handleKind(KindWatchCertified, options)
}

func (s server) answerLookup(r request) ([]byte, error) {
	bounds, boundsError := s.getBounds(r)
	list := entryList{bounds: bounds}
	switch r.kind {
	case KindGetHeight:
		list.entries = s.source.ListEntries(r.height, r.height, maxEntryCount)
	case KindListCertified, KindWatchCertified:
		list.entries = s.listCertified(r.height, bounds.Head)
	case KindGetEntry:
		if entry, found := s.source.GetEntry(r.hash); found {
			list.entries = []Entry{entry}
		}
	default:
		list.entries = s.listLatest(bounds.Head)
	}
	if boundsError == nil {
		_, boundsError = s.getBounds(r) // The lookup itself may have met an I/O error.
	}
	// A header proves itself under its hash, and with a certificate under its height. Any other reply also claims an absence.
	isProven := r.kind == KindGetEntry && len(list.entries) > 0 || r.kind == KindGetHeight && slices.ContainsFunc(list.entries, Entry.IsCertified)
	if boundsError == nil || isProven {
		return list.encode(), nil
	}
	return nil, boundsError
}

// getBounds returns ErrNotReady unless the server has every header that r may select. A hash may belong to any height.
func (s server) getBounds(r request) (Bounds, error) {
	bounds, err := s.source.GetBounds()
	if err == nil && r.kind != KindGetLatest && max(r.height, 1) <= bounds.UnsyncedHeight {
		err = ErrNotReady
	}
	return bounds, err
}

// iterateEntries yields the entries from firstHeight on, some of them twice:
// a page may end within a height, so the next page starts at that height.
func (s server) iterateEntries(firstHeight uint64) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for {
			page := s.source.ListEntries(firstHeight, math.MaxUint64, maxEntryCount)
			for _, entry := range page {
				if !yield(entry) {
					return
				}
			}
			if len(page) < maxEntryCount {
				return
			}
			firstHeight = max(firstHeight+1, page[len(page)-1].Header.Height)
		}
	}
}

// listCertified returns one certified entry for each of the lowest heights from
// firstHeight on that has one. The first entry may instead be an uncertified
// header below head, which a reader must not skip with the pruned heights around it.
func (s server) listCertified(firstHeight, head uint64) (entries []Entry) {
	nextHeight := firstHeight
	for entry := range s.iterateEntries(firstHeight) {
		if entry.IsCertified() && entry.Header.Height >= nextHeight {
			entries, nextHeight = append(entries, entry), entry.Header.Height+1
		} else if len(entries) == 0 && entry.Header.Height < head {
			entries = append(entries, entry)
		}
		if len(entries) == maxEntryCount {
			break
		}
	}
	return entries
}

// listLatest returns the highest certified entry, then the highest entry if
// that one has a greater height.
func (s server) listLatest(head uint64) []Entry {
	var latest Latest
	for entry := range s.iterateEntries(head) {
		latest.addEntry(entry)
	}
	var entries []Entry
	if latest.Certified.IsCertified() {
		entries = append(entries, latest.Certified)
	}
	if latest.Signed.Height > latest.Certified.Header.Height {
		entries = append(entries, Entry{Header: latest.Signed})
	}
	return entries
}

// answerRead takes the geometry from the local header, so a request cannot
// choose the size of an allocation.
func (s server) answerRead(r request) ([]byte, error) {
	entry, found := s.source.GetEntry(r.hash)
	var heldShards uint32
	if found {
		heldShards = s.source.GetHeldShards(entry.Header)
	}
	switch {
	case r.kind == KindGetHeldShards:
		return binary.BigEndian.AppendUint32(nil, heldShards), nil
	case heldShards == 0:
		return nil, nil
	case r.kind == KindReadShard:
		geometry := entry.Header.Commitment.Geometry()
		return s.source.AppendHalfRows(nil, entry.Header, r.shardIndex, 0, geometry.RowsPerShard())
	}
	roots, err := s.source.ReadRootList(entry.Header)
	if err != nil {
		return nil, err
	}
	if r.kind == KindReadRootList {
		return roots.Encode(), nil
	}
	return s.proveCells(entry.Header, roots, r.cells)
}

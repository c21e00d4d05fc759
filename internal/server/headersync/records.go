package headersync

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/admission"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// minBatchRecordCount records cost about as much to verify separately as in a batch, with the largest rosters in use.
const minBatchRecordCount = 32

// mergeLock keeps the merges of one range of heights from fetching the same records. A
// merge proceeds without it after timeout, so that a slow peer cannot block the others.
type mergeLock struct {
	slot    chan struct{}
	timeout time.Duration
}

func newMergeLock(timeout time.Duration) mergeLock { return mergeLock{make(chan struct{}, 1), timeout} }

func (l mergeLock) acquire() (release func()) {
	select {
	case l.slot <- struct{}{}:
		return func() { <-l.slot }
	case <-time.After(l.timeout):
		return func() {}
	}
}

func (s *Syncer) listIncompleteRecords(summaries []ledger.Summary) (hashes []header.Hash) {
	floor := s.Ledger.GetAdmissionFloor()
	for _, summary := range summaries {
		_, missing := s.Admission.FindMissingFacts(summary.Hash, summary.Flags&dispersalproto.TransferableFlags)
		if missing != 0 && summary.Height > floor && !s.IsPrunedByPeers(summary.Height) &&
			(missing.Has(ledger.FlagCertified) || !s.Ledger.IsPruned(summary.Height, summary.Hash)) {
			hashes = append(hashes, summary.Hash)
		}
	}
	return hashes
}

// mergeRecords reports whether peer supplied valid records for the summaries whose facts the ledger lacks.
func (s *Syncer) mergeRecords(ctx context.Context, peer roster.NodeID, summaries []ledger.Summary, lock mergeLock) bool {
	if len(s.listIncompleteRecords(summaries)) == 0 {
		return true
	}
	defer lock.acquire()()
	records, err := s.fetchRecords(ctx, peer, s.listIncompleteRecords(summaries))
	if err != nil {
		return false
	}
	areCertificatesVerified := false
	if len(records) >= minBatchRecordCount {
		if s.verificationSlots.Acquire(ctx, 1) != nil {
			return false
		}
		defer s.verificationSlots.Release(1)
		records = slices.DeleteFunc(records, func(record ledger.Record) bool { // Another peer may have supplied it meanwhile.
			_, missing := s.Admission.FindMissingFacts(record.Header.Hash(), record.Flags())
			return missing == 0
		})
		batch := header.CertificateBatch{Network: s.Runtime.Network}
		for _, record := range records {
			batch.Add(record.Header.Hash(), record.Certificate, record.JointCertificate)
		}
		areCertificatesVerified = batch.Verify() // Otherwise admission finds the invalid one.
	}
	for _, record := range records {
		candidate := admission.Candidate{Record: record, Origin: admission.OriginSync, AreCertificatesVerified: areCertificatesVerified}
		if admission.IgnoreRefusal(s.StoreCandidate(candidate)) != nil {
			return false
		}
	}
	return true
}

// fetchRecords returns the unverified records of hashes. It sends all of its requests at once.
func (s *Syncer) fetchRecords(ctx context.Context, peer roster.NodeID, hashes []header.Hash) ([]ledger.Record, error) {
	chunks := slices.Collect(slices.Chunk(hashes, dispersalproto.MaxRecordsPerRequest))
	replies := make([][]ledger.Record, len(chunks))
	var requests errgroup.Group
	for index, chunk := range chunks {
		requests.Go(func() error {
			reply, err := s.Peers.SendRequest(ctx, RequestTimeout, peer, dispersalproto.KindGetRecords, dispersalproto.EncodeHashList(chunk), dispersalproto.MaxRecordListSize)
			if err != nil {
				return err
			}
			if replies[index], err = dispersalproto.DecodeRecordList(reply); err != nil {
				s.Runtime.CountDrop("invalid_reply")
			} else if len(replies[index]) == 0 {
				err = errors.New("the peer has none of the records that it listed")
			}
			return err
		})
	}
	err := requests.Wait()
	return slices.Concat(replies...), err
}

package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net"

	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/square"
)

// ReaderOptions configures a Reader. The zero value is valid.
type ReaderOptions struct {
	// Nodes restricts requests to these storage nodes and relays of the first epoch. Nil allows all.
	Nodes []NodeID
	// Dial opens connections, for example through a proxy. Nil dials directly.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// Reader reads verified headers and blocks from storage nodes and relays. It is
// safe for concurrent use and keeps its connections until Close. A call tries
// every server that could help, then returns ErrUnavailable instead of waiting.
// It follows changes of the members, and reads each block from the servers of its epoch.
type Reader struct{ fetcher *retrieval.ChainFetcher }

// NewReader returns a Reader that connects on demand.
func NewReader(network *Network, options ReaderOptions) *Reader {
	return &Reader{retrieval.NewChainFetcher(retrieval.ChainConfig{Chain: epoch.NewTracker(network), Dial: options.Dial, Nodes: options.Nodes})}
}

// Close closes the Reader's connections.
func (r *Reader) Close() { r.fetcher.Close() }

// GetNetwork returns the Reader's network file with the links that it has found since. Offline checks of its results need
// those. A program that saves the result of Network.Encode can still start after every server of its first file has left.
func (r *Reader) GetNetwork() *Network { return r.fetcher.Chain.Get().ExportRoot() }

// verifyInEpoch passes the epoch of h to verify.
func (r *Reader) verifyInEpoch(ctx context.Context, h Header, verify func(*Network) error) error {
	network, err := r.fetcher.FindHeaderNetwork(ctx, h)
	if err != nil {
		return err
	}
	return verify(network)
}

// WithProgress returns a context under which block and range reads call report,
// on the calling goroutine, whenever a request for a part of the data ends.
func WithProgress(ctx context.Context, report func(verifiedCount, requiredCount int)) context.Context {
	return retrieval.WithProgress(ctx, report)
}

// FindByHeight returns the certified header at height.
func (r *Reader) FindByHeight(ctx context.Context, height uint64) (CertifiedHeader, error) {
	if height == 0 {
		return CertifiedHeader{}, fmt.Errorf("height 0: %w: heights start at 1", ErrNotFound)
	}
	entry, err := r.fetcher.FindByHeight(ctx, height)
	return CertifiedHeader(entry), err
}

// FindByHash returns the certified header with the given hash.
func (r *Reader) FindByHash(ctx context.Context, hash Hash) (CertifiedHeader, error) {
	entry, err := r.fetcher.FindByHash(ctx, hash)
	return CertifiedHeader(entry), err
}

// FindSignedHeader returns the header with the given hash even if it has no
// certificate. Its block may be unavailable or encoded incorrectly.
func (r *Reader) FindSignedHeader(ctx context.Context, hash Hash) (Header, error) {
	return r.fetcher.FindSignedHeader(ctx, hash)
}

// GetHead returns the highest certified header known to a quorum of storage
// nodes, or ErrNotFound if they retain none.
func (r *Reader) GetHead(ctx context.Context) (CertifiedHeader, error) {
	latest, err := r.fetcher.FindLatest(ctx)
	if err == nil && !latest.Certified.IsCertified() {
		err = fmt.Errorf("%w: the network retains no certified block", ErrNotFound)
	}
	return CertifiedHeader(latest.Certified), err
}

// GetByHeight returns the certified block at height.
func (r *Reader) GetByHeight(ctx context.Context, height uint64) (Block, error) {
	certified, err := r.FindByHeight(ctx, height)
	if err != nil {
		return Block{}, err
	}
	return r.getBlock(ctx, certified)
}

// GetByHash returns the certified block with the given header hash.
func (r *Reader) GetByHash(ctx context.Context, hash Hash) (Block, error) {
	certified, err := r.FindByHash(ctx, hash)
	if err != nil {
		return Block{}, err
	}
	return r.getBlock(ctx, certified)
}

func (r *Reader) getBlock(ctx context.Context, certified CertifiedHeader) (Block, error) {
	data, err := r.ReadBlock(ctx, certified.Header)
	if err != nil {
		return Block{}, err
	}
	return Block{certified, data}, nil
}

// ReadBlock rebuilds the block of h and checks its whole encoding.
func (r *Reader) ReadBlock(ctx context.Context, h Header) ([]byte, error) {
	if err := r.verifyInEpoch(ctx, h, h.Verify); err != nil {
		return nil, err
	}
	return convertFraudError(r.fetcher.FetchBlock(ctx, h))
}

// ReadRange returns length bytes from offset of the block of h, verified by
// Merkle proofs. It downloads little more than the range, unless every server
// that holds the range is down and the whole block must be rebuilt.
func (r *Reader) ReadRange(ctx context.Context, h Header, offset, length int) ([]byte, error) {
	if err := r.verifyInEpoch(ctx, h, h.Verify); err != nil {
		return nil, err
	}
	return convertFraudError(r.fetcher.FetchRange(ctx, h, offset, length))
}

func convertFraudError(data []byte, err error) ([]byte, error) {
	if _, isFraud := errors.AsType[*square.FraudError](err); isFraud {
		return nil, fmt.Errorf("%w: %w", ErrBadEncoding, err)
	}
	return data, err
}

// Follow yields exactly one result for each height from firstHeight on, in
// order, and waits for new blocks. It waits through network outages.
//
// If a height is past retention, or still has no certificate 30 s after a
// greater height was seen with one, its result is an error with a
// CertifiedHeader in which only Header.Height is set. The loop may stop there,
// or continue and look that height up later. When ctx ends, the last result is
// ctx's error.
func (r *Reader) Follow(ctx context.Context, firstHeight uint64) iter.Seq2[CertifiedHeader, error] {
	return func(yield func(CertifiedHeader, error) bool) {
		for entry, err := range r.fetcher.Follow(ctx, firstHeight) {
			if !yield(CertifiedHeader(entry), err) {
				return
			}
		}
	}
}

// Package archive keeps certified blocks beyond retention in an untrusted object store.
// See docs/formats/settlement.md.
package archive

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http/httputil"
	"regexp"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

const (
	formatVersion = 1
	// maxExtendingBytes bounds the blocks being verified, which takes several times their length in memory.
	maxExtendingBytes = 2 * square.MaxBlockLength
)

// ErrCorrupt marks an object that is invalid, or that an available store cannot read.
var ErrCorrupt = errors.New("corrupt archive object")

// chunkFramingPattern matches the start of an object that a server stored with the framing of S3's chunked signatures.
// Releases up to 22014cf sent those to http:// servers, and such an object may be the only copy of its block.
var chunkFramingPattern = regexp.MustCompile(`^[0-9a-f]+;chunk-signature=`)

// Archive is one network's part of a Store. It is safe for concurrent use.
// Reading an absent object returns an error that wraps fs.ErrNotExist.
type Archive struct {
	store Store
	chain *epoch.Tracker
	// network is the root epoch of chain.
	network        *roster.Network
	extendingBytes *semaphore.Weighted
	// savedEpoch is the epoch up to which every link has had a valid object.
	savedEpoch atomic.Uint32
}

// New returns the Archive of a network in store. chain receives the links that the Archive reads.
func New(store Store, chain *epoch.Tracker) *Archive {
	return &Archive{store: store, chain: chain, network: chain.Get().Root(), extendingBytes: semaphore.NewWeighted(maxExtendingBytes)}
}

// readObject passes the content of an object to decode, whose error becomes ErrCorrupt unless the transfer has failed.
func (a *Archive) readObject(ctx context.Context, key string, decode func(content io.Reader) error) error {
	object, err := a.store.OpenObject(ctx, key)
	if err != nil {
		return err
	}
	defer object.Close()
	switch err := decode(object); {
	case err == nil:
		return nil
	case errors.Is(err, ErrUnavailable), ctx.Err() != nil:
		return fmt.Errorf("read archive object %s: %w", key, err)
	default:
		return fmt.Errorf("%w %s: %w", ErrCorrupt, key, err)
	}
}

// readRecord passes the first maxSize bytes of an object to decode.
func (a *Archive) readRecord(ctx context.Context, key string, maxSize int, decode func(content []byte) error) error {
	return a.readObject(ctx, key, func(object io.Reader) error {
		unframed, err := removeChunkFraming(object)
		if err != nil {
			return err
		}
		content, err := io.ReadAll(io.LimitReader(unframed, int64(maxSize)))
		if err != nil {
			return err
		}
		return decode(content)
	})
}

func removeChunkFraming(object io.Reader) (io.Reader, error) {
	buffered := bufio.NewReader(object)
	start, err := buffered.Peek(32)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if chunkFramingPattern.Match(start) {
		return httputil.NewChunkedReader(buffered), nil
	}
	return buffered, nil
}

var errOtherContent = errors.New("it has other content")

// comparingWriter fails unless it receives a prefix of remaining.
type comparingWriter struct{ remaining []byte }

func (w *comparingWriter) Write(data []byte) (int, error) {
	var isPrefix bool
	if w.remaining, isPrefix = bytes.CutPrefix(w.remaining, data); !isPrefix {
		return 0, errOtherContent
	}
	return len(data), nil
}

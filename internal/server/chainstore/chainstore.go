// Package chainstore keeps a server's chain of epochs in memory and in one file.
//
// Other servers hold the same links, so a corrupt file or a failed write is only an old disk.
package chainstore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/chainsync"
)

// FileName is the name of the chain in a data directory.
const FileName = "chain"

const fileVersion = 1

// closeDelay lets the blocks in flight of an epoch finish after the first certificate of the next one.
const closeDelay = 10 * time.Second

// offerRate bounds the offers per second, and at once. Each can cause one failing verification.
const offerRate = 20

// Store is a chainsync.State that only advances. It is safe for concurrent use.
type Store struct {
	path       string
	logger     *slog.Logger
	offerLimit *rate.Limiter

	// writeMutex serializes updates, and is taken before mutex, which no write holds.
	writeMutex sync.Mutex

	mutex   sync.Mutex
	state   chainsync.State
	changed chan struct{}
	// closeTimes has one element for each epoch before the started one, from the root epoch on.
	closeTimes []time.Time
}

// Open returns the chain of root's network file, extended by the links in directory.
func Open(directory string, root *roster.Network, logger *slog.Logger) (*Store, error) {
	chain, err := epoch.NewChain(root)
	if err != nil {
		return nil, err
	}
	s := &Store{
		path: filepath.Join(directory, FileName), logger: logger, offerLimit: rate.NewLimiter(offerRate, offerRate),
		state: chainsync.State{Chain: chain}, changed: make(chan struct{}),
	}
	content, err := os.ReadFile(s.path)
	reader := wire.NewCheckedReader(content)
	if err != nil || reader.Len() == 0 {
		if !errors.Is(err, fs.ErrNotExist) {
			logger.Warn("ignoring an unreadable or corrupt file; the chain of epochs is learned from the network", "path", s.path, "error", err)
		}
		return s, nil
	}
	reader.ExpectVersion(fileVersion)
	s.closeTimes = wire.ReadList(reader, 8, func(reader *wire.Reader) time.Time {
		return time.UnixMilli(min(int64(reader.ReadUint64()), time.Now().UnixMilli()))
	})
	update := reader.ReadRemaining()
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("read %s (run the version of dasnet that wrote it): %w", s.path, err)
	}
	if s.state, err = s.state.Apply(update); err != nil {
		return nil, fmt.Errorf("%s does not continue the network file: %w", s.path, err)
	}
	return s, nil
}

// Get returns the chain, and a channel that is closed at the next change of the State.
func (s *Store) Get() (*epoch.Chain, <-chan struct{}) {
	state, changed := s.GetState()
	return state.Chain, changed
}

// GetState is Get with the chain's Start.
func (s *Store) GetState() (chainsync.State, <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state, s.changed
}

// GetProgress returns that of the State.
func (s *Store) GetProgress() chainsync.Progress {
	state, _ := s.GetState()
	return state.GetProgress()
}

// IsClosedFor reports whether the epoch with number has certified no new block for duration, because a later one has started.
// The duration counts from when this server learned that.
func (s *Store) IsClosedFor(number uint32, duration time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := int(number - s.state.Chain.Root().Epoch)
	return index < len(s.closeTimes) && time.Since(s.closeTimes[index]) >= duration
}

// Extend verifies and adds link.
func (s *Store) Extend(link *epoch.Link) (err error) {
	state, _ := s.GetState()
	if state.Chain, err = state.Chain.Extend(link); err != nil {
		return err
	}
	return s.Merge(state)
}

// RecordStart takes a verified certificate of an epoch of the chain.
func (s *Store) RecordStart(blockHeader header.Header, certificate header.Certificate) {
	state, _ := s.GetState()
	state.Start = chainsync.Start{Header: blockHeader, Certificate: certificate}
	_ = s.Merge(state) // It adds no link.
}

// Pull adds what peer knows.
func (s *Store) Pull(ctx context.Context, mesh transport.Requester, peer roster.NodeID) error {
	state, _ := s.GetState()
	state, err := state.Pull(ctx, func(ctx context.Context, kind transport.Kind, payload []byte, maxReplySize int) ([]byte, error) {
		return mesh.Request(ctx, peer, kind, payload, maxReplySize)
	})
	return errors.Join(err, s.Merge(state))
}

// AcceptOffer verifies and adds an update from anybody. It returns transport.ErrBusy above offerRate.
func (s *Store) AcceptOffer(update []byte) error {
	if !s.offerLimit.Allow() {
		return transport.ErrBusy
	}
	state, _ := s.GetState()
	state, err := state.Apply(update)
	return errors.Join(err, s.Merge(state))
}

// Merge adds the news of other, which must derive from a result of GetState. It fails if their links conflict.
func (s *Store) Merge(other chainsync.State) (err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	state, _ := s.GetState()
	previous := state.GetProgress()
	if !other.GetProgress().Exceeds(previous) {
		return nil
	}
	for _, link := range other.Chain.ListLinks(min(previous.LatestEpoch, other.Chain.Latest().Epoch) - 1) {
		if state.Chain, err = state.Chain.Extend(link); err != nil {
			return err
		}
	}
	if other.GetProgress().StartedEpoch > previous.StartedEpoch {
		state.Start = other.Start
	}
	s.saveState(state)
	return nil
}

// saveState requires writeMutex.
func (s *Store) saveState(state chainsync.State) {
	closeTimes := slices.Clone(s.closeTimes)
	for len(closeTimes) < int(state.GetProgress().StartedEpoch-state.Chain.Root().Epoch) {
		closeTimes = append(closeTimes, time.Now().Add(closeDelay))
	}
	content := wire.AppendList([]byte{fileVersion}, closeTimes, func(closeTime time.Time, dst []byte) []byte {
		return binary.BigEndian.AppendUint64(dst, uint64(closeTime.UnixMilli()))
	})
	content = append(content, chainsync.EncodeUpdate(state.Chain.ListLinks(0), state.Start)...)
	if err := atomicfile.Write(s.path, wire.AppendChecksum(content), 0o600); err != nil {
		s.logger.Warn("cannot save the chain of epochs", "path", s.path, "error", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.changed)
	s.state, s.closeTimes, s.changed = state, closeTimes, make(chan struct{})
}

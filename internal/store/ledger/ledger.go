// Package ledger is a server's index of headers, certificates and fraud proofs,
// by header hash and by height.
//
// An update changes memory and returns. A background goroutine commits it to a
// bbolt database, so callers never wait for the disk and memory does not grow
// with the number of heights. Peers hold the same facts: a corrupt file is
// renamed, and its contents are fetched again by package dispersal.
package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
)

const (
	databaseFileName = "ledger.db"
	logFileName      = "ledger.log"
	corruptSuffix    = ".corrupt"
)

// ErrPruned reports a header that has left the retention window.
var ErrPruned = errors.New("header is past the retention window")

var errCorrupt = errors.New("corrupt ledger data")

// Options configures a Ledger.
type Options struct {
	// Retention is how long a record is kept after RetentionStart. It must be positive.
	Retention time.Duration
	// Now is the node's wall clock. The default is time.Now.
	Now func() time.Time
	// Logger receives disk failures. The default discards them.
	Logger *slog.Logger
}

// bounds outlives the records that it describes.
type bounds struct {
	head      uint64    // highest certified height
	headTime  time.Time // the wall clock when head was set
	floor     uint64    // highest certified height that was pruned
	jointHead uint64    // highest height with a joint certificate
	// floorRetention is Options.Retention when a certified record was last pruned.
	floorRetention time.Duration
}

// entry is a record in memory. It takes precedence over the database.
type entry struct {
	record   Record
	proof    []byte // nil once the database holds it
	sequence uint64 // Ledger.sequence at the last update
}

// Ledger is safe for concurrent use. It stores what it is given: callers verify
// signatures, certificates and proofs first.
type Ledger struct {
	options    Options
	clock      timing.RetentionClock
	readClocks func() timing.Reading
	database   *database
	failureLog rate.Sometimes
	unlisted   unlistedTable

	mutex             sync.RWMutex
	bounds            bounds
	entries           map[header.Hash]entry
	sequence          uint64        // number of updates since Open
	savedSequence     uint64        // sequence at the last commit
	generation        uint64        // see GetGeneration
	hasDroppedEntries bool          // since the last commit
	refillFloor       uint64        // see SetRefillFloor
	tombstones        []header.Hash // pruned headers above bounds.floor, oldest first

	wake      chan struct{}
	flushes   chan chan<- bool // see Flush
	stop      chan struct{}
	writer    sync.WaitGroup
	closeOnce func() error
}

// Open opens or creates the ledger in directory.
func Open(directory string, options Options) (*Ledger, error) {
	if options.Retention <= 0 {
		return nil, fmt.Errorf("ledger retention %v is not positive", options.Retention)
	}
	if options.Now == nil {
		options.Now = time.Now
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create ledger directory: %w", err)
	}
	l := &Ledger{
		options:     options,
		readClocks:  timing.NewClockReader(options.Now),
		failureLog:  rate.Sometimes{Interval: failureLogInterval},
		refillFloor: math.MaxUint64,
		entries:     make(map[header.Hash]entry),
		wake:        make(chan struct{}, 1),
		flushes:     make(chan chan<- bool),
		stop:        make(chan struct{}),
	}
	var err error
	if l.database, l.bounds, err = openDatabase(filepath.Join(directory, databaseFileName), options.Logger); err != nil {
		return nil, err
	}
	l.bounds.floorRetention = cmp.Or(l.bounds.floorRetention, options.Retention)
	if err := l.importLog(filepath.Join(directory, logFileName)); err != nil {
		return nil, errors.Join(err, l.database.close())
	}
	l.clock = timing.NewRetentionClock(options.Retention, l.database.findNewestTimestamp(), l.readClocks())
	l.unlisted.openExisting(directory, options)
	l.closeOnce = sync.OnceValue(l.shutDown)
	l.writer.Go(l.runWriter)
	return l, nil
}

// Close makes every update durable and stops the writer goroutine.
func (l *Ledger) Close() error { return l.closeOnce() }

func (l *Ledger) shutDown() error {
	close(l.stop)
	l.writer.Wait()
	l.commitUpdates(l.getCutoff())
	return errors.Join(l.database.close(), l.unlisted.close())
}

// Merge adds the facts of update to the record of its header, and returns the
// result and the facts that were new. A non-empty fraudProof marks the record
// rejected, and is copied. update.Rejected and update.RetentionStart are ignored.
// The only error is ErrPruned.
func (l *Ledger) Merge(update Record, fraudProof []byte) (Record, Flags, error) {
	hash := update.Header.Hash()
	now := l.readClocks()
	update.RetentionStart = l.clock.GetTimestamp(now)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isPrunedLocked(update.Header.Height, hash) {
		return Record{}, 0, fmt.Errorf("height %d: %w", update.Header.Height, ErrPruned)
	}
	record, added := l.mergeLocked(hash, update, fraudProof, now.Wall)
	if added.Has(urgentFlags) {
		timing.SendSignal(l.wake)
	}
	return record, added, nil
}

func (l *Ledger) mergeLocked(hash header.Hash, update Record, fraudProof []byte, wallTime time.Time) (Record, Flags) {
	update.Rejected = len(fraudProof) > 0
	added := update.Flags()
	current, found := l.findLocked(hash)
	if found {
		added &^= current.record.Flags()
	} else {
		current.record = Record{Header: update.Header, RetentionStart: update.RetentionStart}
	}
	if added == 0 {
		return current.record, 0
	}
	if added.Has(FlagShardRoots) {
		current.record.ShardRoots = update.ShardRoots
	}
	if added.Has(FlagCertified) {
		current.record.Certificate = update.Certificate
		if update.Header.Height > l.bounds.head {
			l.bounds.head, l.bounds.headTime = update.Header.Height, wallTime
		}
	}
	if added.Has(FlagJointCertified) {
		current.record.JointCertificate = update.JointCertificate
		l.bounds.jointHead = max(l.bounds.jointHead, update.Header.Height)
	}
	if added.Has(FlagRejectionCertified) {
		current.record.RejectionCertificate = update.RejectionCertificate
	}
	if added.Has(FlagRejected) {
		current.record.Rejected, current.proof = true, bytes.Clone(fraudProof)
	}
	current.record.Verified = current.record.Verified || update.Verified
	if current.record.isRenewedBy(added) {
		current.record.RetentionStart, current.record.isVersion1 = update.RetentionStart, false
	}
	l.storeLocked(hash, current)
	return current.record, added
}

func (l *Ledger) storeLocked(hash header.Hash, current entry) {
	l.sequence++
	current.sequence = l.sequence
	l.entries[hash] = current
}

func (l *Ledger) findLocked(hash header.Hash) (entry, bool) {
	if current, found := l.entries[hash]; found {
		return current, true
	}
	record, found := l.database.getRecord(hash)
	return entry{record: record}, found
}

// IsPruned reports whether Merge refuses the header with this height and hash:
// it is absent, and it or a certified header at least as high was pruned.
func (l *Ledger) IsPruned(height uint64, hash header.Hash) bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.isPrunedLocked(height, hash)
}

func (l *Ledger) isPrunedLocked(height uint64, hash header.Hash) bool {
	if height > l.getAdmissionFloorLocked() && !slices.Contains(l.tombstones, hash) {
		return false
	}
	_, found := l.findLocked(hash)
	return !found
}

// GetGeneration returns a number that changes whenever a disk failure has lost
// records. isIntact is false while the failure lasts. A record that was merged in
// an intact generation is found until it is pruned or that generation ends.
func (l *Ledger) GetGeneration() (generation uint64, isIntact bool) {
	isReadable := l.database.isReadable()
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.generation, isReadable && !l.hasDroppedEntries
}

// Get returns the record of the header with this hash.
func (l *Ledger) Get(hash header.Hash) (Record, bool) {
	l.mutex.RLock()
	current, found := l.findLocked(hash)
	l.mutex.RUnlock()
	if unlisted := l.unlisted.ledger.Load(); !found && unlisted != nil {
		return unlisted.Get(hash)
	}
	return current.record, found
}

// GetFraudProof returns the proof that rejected the header with this hash. The
// caller must not modify it.
func (l *Ledger) GetFraudProof(hash header.Hash) ([]byte, bool) {
	if l.IsUnlisted(hash) {
		return l.unlisted.ledger.Load().GetFraudProof(hash)
	}
	l.mutex.RLock()
	proof := l.entries[hash].proof
	l.mutex.RUnlock()
	if proof != nil {
		return proof, true
	}
	return l.database.getProof(hash)
}

// GetFraudProofSize returns the length of GetFraudProof's result without reading it, or 0 if there is none.
func (l *Ledger) GetFraudProofSize(hash header.Hash) int {
	if l.IsUnlisted(hash) {
		return l.unlisted.ledger.Load().GetFraudProofSize(hash)
	}
	l.mutex.RLock()
	size := len(l.entries[hash].proof)
	l.mutex.RUnlock()
	if size > 0 {
		return size
	}
	return l.database.getProofSize(hash)
}

// List returns at most limit records with heights in [firstHeight, lastHeight],
// ordered by height and then by hash.
func (l *Ledger) List(firstHeight, lastHeight uint64, limit int) []Record {
	summaries := l.ListSummaries(firstHeight, lastHeight, limit)
	records := make([]Record, 0, len(summaries))
	for _, summary := range summaries {
		if record, found := l.Get(summary.Hash); found {
			records = append(records, record)
		}
	}
	return records
}

// ListSummaries is List without the cost of reading the records.
func (l *Ledger) ListSummaries(firstHeight, lastHeight uint64, limit int) []Summary {
	// Records move from memory to the database, so memory is read first.
	var summaries []Summary
	l.mutex.RLock()
	for hash, current := range l.entries {
		if height := current.record.Header.Height; firstHeight <= height && height <= lastHeight {
			summaries = append(summaries, Summary{Height: height, Hash: hash, Flags: current.record.Flags()})
		}
	}
	l.mutex.RUnlock()
	summaries = append(summaries, l.database.listSummaries(firstHeight, lastHeight, limit)...)
	slices.SortStableFunc(summaries, compareSummaries)
	summaries = slices.CompactFunc(summaries, func(left, right Summary) bool { return left.Hash == right.Hash })
	return summaries[:min(len(summaries), max(limit, 0))]
}

// FindHeightBelow returns the highest height below limit that has a record, or 0.
func (l *Ledger) FindHeightBelow(limit uint64) uint64 {
	var highest uint64
	l.mutex.RLock()
	for _, current := range l.entries {
		if height := current.record.Header.Height; height < limit {
			highest = max(highest, height)
		}
	}
	l.mutex.RUnlock()
	return max(highest, l.database.findHeightBelow(limit))
}

func (l *Ledger) getBounds() bounds {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.bounds
}

// Head returns the highest certified height, or 0. Pruning does not lower it.
func (l *Ledger) Head() uint64 { return l.getBounds().head }

// JointHead returns the highest height with a joint certificate, or 0. Pruning does not lower it.
func (l *Ledger) JointHead() uint64 { return l.getBounds().jointHead }

// HeadAge returns the wall-clock time since Head last advanced. It is
// meaningful only if Head is not 0.
func (l *Ledger) HeadAge() time.Duration {
	return max(0, l.options.Now().Sub(l.getBounds().headTime))
}

// PrunedHeight returns the highest certified height that was pruned, or 0.
func (l *Ledger) PrunedHeight() uint64 { return l.getBounds().floor }

// Oldest returns the lowest height that has a record. Without records it
// returns the height after PrunedHeight, or 0 if nothing was pruned.
func (l *Ledger) Oldest() uint64 {
	if summaries := l.ListSummaries(0, ^uint64(0), 1); len(summaries) > 0 {
		return summaries[0].Height
	}
	if floor := l.PrunedHeight(); floor > 0 {
		return floor + 1
	}
	return 0
}

// Package storage implements the storage node. It stores the custody shards of
// each verified block durably, votes for at most one header per height, repairs
// lost shards from peers, and starts recovery when no server has a block.
package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"time"

	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/custody"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/server/inspection"
	"github.com/baltra/dasnet/internal/server/recovery"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/transition"
	"github.com/baltra/dasnet/internal/server/voting"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/store/shardstore"
)

// Names within the data directory.
const (
	ShardDirectoryName     = "shards"
	SigningRecordFileName  = "signing-record"
	CertificateLogFileName = "certificate-log"
)

// DefaultRepairRate is in bytes per second. It takes a quarter of a 1 Gbit/s link, and
// among 200 storage nodes it restores the shards of 256 MiB of blocks per second.
const DefaultRepairRate = 32 << 20

// Options configures a storage node. Zero values select the defaults.
type Options struct {
	// RepairRate limits the shard bytes fetched per second for custody repair.
	RepairRate int
	// ScrubRate limits the bytes read per second to detect corrupt files.
	ScrubRate int
}

// node wires the parts of a storage node together.
type node struct {
	runtime       *service.Runtime
	custodyShards []int
	metrics       metrics

	shards    *shardstore.Store
	replica   *dispersal.Replica
	certifier *voting.Certifier
	publisher *publisher
	rejector  *voting.RejectionVoter
	recoverer *recovery.Recoverer
	health    *health
	voter     *voter
	repairs   *repairQueue
	scanner   *scanner
}

// RunHost runs a storage node in each epoch that lists it, until ctx is cancelled. The caller closes host.
func RunHost(ctx context.Context, host *service.Host, options Options) error {
	return transition.Run(ctx, host, func(runtime *service.Runtime) ([]service.Task, error) { return NewTasks(runtime, options) })
}

// Run runs a storage node in one epoch until ctx is cancelled. The caller closes runtime.
func Run(ctx context.Context, runtime *service.Runtime, options Options) error {
	tasks, err := NewTasks(runtime, options)
	if err != nil {
		return err
	}
	return runtime.Run(ctx, tasks...)
}

// NewTasks opens the node's files and registers its handlers, for a caller that
// starts the mesh itself. The caller must run every task, which also closes the files.
func NewTasks(runtime *service.Runtime, options Options) ([]func(context.Context) error, error) {
	if options.RepairRate < 0 || options.ScrubRate < 0 {
		return nil, fmt.Errorf("repair rate %d and scrub rate %d must not be negative", options.RepairRate, options.ScrubRate)
	}
	n, err := newNode(runtime)
	if err != nil {
		return nil, err
	}
	return []func(context.Context) error{
		n.replica.Run, n.shards.Run, n.certifier.Run, n.publisher.run, n.recoverer.Run, n.health.run, n.voter.run,
		n.voter.newRestoreTask(),
		n.scanner.run,
		newRepairer(n, cmp.Or(options.RepairRate, DefaultRepairRate)).run,
		newScrubber(n, options.ScrubRate).run,
	}, nil
}

func newNode(runtime *service.Runtime) (*node, error) {
	n := &node{
		runtime:       runtime,
		custodyShards: custody.GetStorageShards(len(runtime.Network.Storage), runtime.Self.Index),
		repairs:       newRepairQueue(),
	}
	n.scanner = newScanner(n)
	record, err := openSigningRecord(filepath.Join(runtime.DataDirectory, SigningRecordFileName), runtime.Logger)
	if err != nil {
		return nil, err
	}
	n.shards, err = shardstore.Open(filepath.Join(runtime.DataDirectory, ShardDirectoryName), shardstore.Options{
		Sync: true, Retention: runtime.Network.Retention, Now: runtime.Now, OnCorrupt: n.handleCorruption,
	})
	if err != nil {
		return nil, err
	}
	n.replica, err = dispersal.NewReplica(runtime, n.shards, dispersal.Events{
		OnBlock:            n.handleBlock,
		OnCertificate:      n.handleCertificate,
		OnFraud:            n.handleFraud,
		OnMisencoded:       func(rejected header.Header) { n.rejector.HandleMisencoded(rejected) },
		OnUnavailable:      func(record ledger.Record) { n.recoverer.StartRecovery(record) },
		OnTermWriteFailure: func(size int, err error) { n.health.reportWriteFailure(size, err) },
		HasSigned: func(height uint64, hash header.Hash) bool {
			return record.hasClaim(shardstore.Key{Height: height, Hash: hash})
		},
	})
	if err != nil {
		return nil, err
	}
	if n.publisher, err = newPublisher(n, filepath.Join(runtime.DataDirectory, CertificateLogFileName)); err != nil {
		return nil, errors.Join(err, n.replica.Close())
	}
	n.certifier = voting.NewCertifier(runtime, voting.Hooks{AdmitHeader: n.admitHeader, OnCertificate: n.publisher.enqueueCertificate})
	n.rejector = voting.NewRejectionVoter(runtime, n.replica)
	n.recoverer = recovery.NewRecoverer(runtime, n.replica)
	n.health = newHealth(runtime, n.shards, record, n.replica)
	n.voter = newVoter(n, record)
	n.metrics = registerMetrics(n)
	inspection.ServeAudit(runtime.Mesh, n.shards)
	return n, nil
}

// getCustodySize returns the bytes of this node's shards of one block.
func (n *node) getCustodySize(blockHeader header.Header) int {
	return len(n.custodyShards) * blockHeader.Commitment.Geometry().ShardSize()
}

// writeDurably calls write, which stores the custody shards of one block, and
// marks the disk as failed if it fails or if too many writes are in progress.
func (n *node) writeDurably(blockHeader header.Header, write func() error) error {
	startTime := time.Now()
	if err := runLimitedWrite(n.runtime.Budgets.Get(budget.ShardWrites), blockHeader.Commitment.Geometry().PlaneSize(), write); err != nil {
		n.health.reportWriteFailure(n.getCustodySize(blockHeader), err)
		return err
	}
	n.runtime.ObserveStage("fsync", time.Since(startTime))
	return nil
}

// listHeight returns every header of height in the ledger, which bounds their number.
func (n *node) listHeight(height uint64) []ledger.Summary {
	return n.replica.Ledger().ListSummaries(height, height, math.MaxInt)
}

func (n *node) handleBlock(record ledger.Record, extended *square.Square) {
	n.recoverer.FinishRecovery(record.Header.Hash(), recovery.StateAvailable)
	n.voter.commitBlock(record.Header, func() error {
		return n.shards.PutSquare(record.Header, extended, n.custodyShards)
	})
}

func (n *node) handleCertificate(record ledger.Record) {
	n.certifier.RecordCertificate(record.Header.Height, record.Certificate)
	if record.Header.Height == n.replica.Ledger().Head() {
		n.replica.Witnesses().RecordCertificate(record.Certificate)
	}
	if elapsed, wasPending := n.certifier.CancelHeader(record.Header.Hash()); wasPending {
		n.runtime.ObserveStage("certify", elapsed)
	}
	for _, summary := range n.listHeight(record.Header.Height) {
		n.certifier.CancelHeader(summary.Hash) // no other header of this height can reach a quorum
	}
	n.scanner.markHeight(record.Header.Height)
}

func (n *node) handleFraud(record ledger.Record, _ []byte) {
	n.certifier.CancelHeader(record.Header.Hash())
	n.recoverer.FinishRecovery(record.Header.Hash(), recovery.StateRejected)
}

func (n *node) handleCorruption(key shardstore.Key, err error) {
	n.runtime.Logger.Warn("discarded corrupt shard data", "height", key.Height, "header_hash", key.Hash, "error", err)
	n.metrics.corruptFiles.Inc()
	n.scanner.markHeight(key.Height)
}

// admitHeader reports whether votes for blockHeader are still useful. An
// unknown header must first pass the ledger's signature and flood checks.
func (n *node) admitHeader(blockHeader header.Header) bool {
	record, found := n.replica.Ledger().Get(blockHeader.Hash())
	if record.Rejected || len(record.Certificate) > 0 {
		return false
	}
	return found || n.replica.OfferHeader(blockHeader) == nil
}

// needsCertificate reports whether key's header is neither certified, rejected nor pruned.
func (n *node) needsCertificate(key shardstore.Key) bool {
	record, _ := n.replica.Ledger().Get(key.Hash)
	return !record.Rejected && len(record.Certificate) == 0 && !n.replica.Ledger().IsPruned(key.Height, key.Hash)
}

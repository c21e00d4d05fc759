package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/voting"
	"github.com/baltra/dasnet/internal/server/witness"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/store/shardstore"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// kindLogCertificate is a request between storage nodes: dispersalproto.EncodeRecord. The reply is empty.
	kindLogCertificate transport.Kind = 60

	replicationTimeout = 5 * time.Second
)

// errLogWrite replaces an error whose text contains a local path.
var errLogWrite = errors.New("cannot write the certificate log")

// publisher withholds each storage certificate until more than a third of the storage nodes have it on disk, and
// a witness quorum has its header. Whichever third is down after a crash, readers then find the certificate
// behind any verdict, and no later producer uses its height.
type publisher struct {
	*node
	log           *certificateLog
	startTime     time.Time
	announcements *witness.Announcements
	// queue carries verified certificates to run.
	queue chan *publication
	// running maps the header.Hash of each publication in progress to its channel witnessed.
	running sync.Map
	appends singleflight.Group
	// logWrites keeps the writes in progress within one turn of the ring buffer.
	logWrites *budget.Account
}

// publication is a certificate that this node has aggregated, or found in its log.
type publication struct {
	record   ledger.Record
	isLogged bool // by an earlier run
	// witnessed receives a certificate of the same header whose signers are a witness quorum.
	witnessed chan header.Certificate
}

func newPublication(record ledger.Record, isLogged bool) *publication {
	return &publication{record, isLogged, make(chan header.Certificate, 1)}
}

// newPublisher queues the logged certificates that the ledger lost in a crash.
func newPublisher(n *node, logPath string) (*publisher, error) {
	log, records, err := openCertificateLog(logPath)
	if err != nil {
		return nil, err
	}
	p := &publisher{
		node: n, log: log, logWrites: budget.NewAccount(logEntryCount), startTime: time.Now(),
		queue: make(chan *publication, len(records)+voting.MaxHeaderCount),
	}
	p.announcements = witness.NewAnnouncements(n.runtime.Mesh, func(header.Hash) {})
	for _, record := range records {
		if p.needsPublication(record) && p.verifyRecord(record) == nil {
			p.queue <- newPublication(record, true)
		}
	}
	n.runtime.Mesh.HandleRequest(kindLogCertificate, transport.RequestOptions{MaxSize: 1 + ledger.MaxRecordSize}, p.serveLogRequest)
	return p, nil
}

// enqueueCertificate takes a certificate that this node aggregated. It does not block.
func (p *publisher) enqueueCertificate(blockHeader header.Header, certificate header.Certificate) {
	select {
	case p.queue <- newPublication(ledger.Record{Header: blockHeader, Certificate: certificate}, false):
	default:
		p.runtime.CountDrop("certificate_queue_full")
	}
}

func (p *publisher) run(ctx context.Context) error {
	var publications sync.WaitGroup
	defer publications.Wait()
	for {
		select {
		case <-ctx.Done():
			return nil
		case next := <-p.queue:
			witnessed, isRunning := p.running.LoadOrStore(next.record.Header.Hash(), next.witnessed)
			if !isRunning {
				publications.Go(func() { p.publishCertificate(ctx, next) })
			} else if witnessed := witnessed.(chan header.Certificate); len(witnessed) == 0 && witness.IsWitnessedBy(p.runtime.Network, next.record.Certificate) {
				witnessed <- next.record.Certificate
			}
		}
	}
}

func (p *publisher) needsPublication(record ledger.Record) bool {
	return p.needsCertificate(shardstore.NewKey(record.Header)) && record.Header.Height > p.replica.GetPeerPrunedHeight()
}

func (p *publisher) publishCertificate(ctx context.Context, pending *publication) {
	hash := pending.record.Header.Hash()
	defer p.running.Delete(hash)
	for p.needsPublication(pending.record) {
		if p.prepareCertificate(ctx, pending) && p.admitHeader(pending.record.Header) {
			p.replica.PublishCertificate(hash, pending.record.Certificate)
		}
		if !timing.WaitForTick(ctx, idlePollInterval) {
			return
		}
	}
}

// prepareCertificate logs the certificate only after its witnesses, because a restarted node publishes its log without them.
func (p *publisher) prepareCertificate(ctx context.Context, pending *publication) (mayPublish bool) {
	ctx, cancel := context.WithTimeout(ctx, replicationTimeout)
	defer cancel()
	if !p.waitForWitnesses(ctx, pending) || !p.replicateCertificate(ctx, pending.record) {
		return false
	}
	pending.takeWitnessedCertificate()
	return true
}

// waitForWitnesses finds the witnesses that the certificate's signers lack.
// Usually further votes arrive first, and their certificate replaces it, so that the producer needs no request.
// While they are too few, the producer usually has announced a mixed quorum by now.
func (p *publisher) waitForWitnesses(ctx context.Context, pending *publication) (isWitnessed bool) {
	pending.takeWitnessedCertificate()
	record, witnesses := pending.record, p.replica.Witnesses()
	announced := p.announcements.GetSignal(record.Header.Hash())
	if !p.needsWitnesses(pending) || timing.IsClosed(announced) {
		return true
	}
	if witnesses.CheckLinks() != nil || !p.replica.IsAdmittedByTerm(record.Header) {
		return false
	}
	var confirmation sync.WaitGroup
	defer confirmation.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	confirmed := make(chan error, 1)
	confirmHeader := witnesses.ConfirmInMemory
	if p.hasRepeatedVotes() {
		confirmHeader = witnesses.ConfirmBesideSigners
	}
	confirmation.Go(func() { confirmed <- confirmHeader(ctx, record.Header, record.Certificate) })
	select {
	case pending.record.Certificate = <-pending.witnessed:
		return true
	case <-announced:
		return true
	case err := <-confirmed:
		return err == nil
	}
}

func (p *publication) takeWitnessedCertificate() {
	select {
	case p.record.Certificate = <-p.witnessed:
	default:
	}
}

// needsWitnesses is false for a certificate that a crash may have lost after its verdict, while there is no start quorum:
// any two thirds of the storage nodes must be able to serve that block. A logged certificate had its witnesses, and a header
// of term 0 its reservation.
func (p *publisher) needsWitnesses(pending *publication) bool {
	record := pending.record
	isRecreated := record.Header.Term == 0 && p.hasRepeatedVotes()
	mayBeLost := !p.replica.IsCaughtUp() && (pending.isLogged || isRecreated)
	return !mayBeLost && !p.replica.WasCertified(record.Header.Hash()) && !witness.IsWitnessedBy(p.runtime.Network, record.Certificate)
}

// hasRepeatedVotes reports whether this node has waited so long for a start quorum that its peers repeat their votes.
func (p *publisher) hasRepeatedVotes() bool {
	return !p.replica.IsCaughtUp() && time.Since(p.startTime) >= repeatVotesInterval
}

// replicateCertificate asks the signers first, because they were running a moment ago.
func (p *publisher) replicateCertificate(ctx context.Context, record ledger.Record) (isReplicated bool) {
	network, payload, startTime := p.runtime.Network, dispersalproto.EncodeRecord(record), time.Now()
	isNonSigner := func(node roster.NodeID) bool { return !record.Certificate.HasSigner(node.Index) }
	replication := witness.Replication{
		Nodes:     network.ListNodes(roster.RoleStorage),
		Preferred: slices.DeleteFunc(network.ListNodes(roster.RoleStorage), isNonSigner),
		StoreAt: func(ctx context.Context, node roster.NodeID) error {
			if node == p.runtime.Self {
				return p.logCertificate(ctx, record)
			}
			_, err := p.runtime.Mesh.Request(ctx, node, kindLogCertificate, payload, 0)
			return err
		},
		IsSufficient: func(holders roster.NodeSet) bool { return len(holders) > network.StorageFaultCount() },
	}
	holders := replication.Run(ctx)
	p.runtime.ObserveStage("replicate", time.Since(startTime))
	return replication.IsSufficient(holders)
}

func (p *publisher) serveLogRequest(ctx context.Context, from roster.NodeID, payload []byte) ([]byte, error) {
	if from.Role != roster.RoleStorage {
		return nil, fmt.Errorf("certificate from %s, which is not a storage node", from)
	}
	record, err := dispersalproto.DecodeRecord(payload)
	if err != nil {
		return nil, err
	}
	return nil, p.logCertificate(ctx, record)
}

// logCertificate returns nil once a certificate of record's header is in the log, or is
// published and therefore in enough other logs.
func (p *publisher) logCertificate(ctx context.Context, record ledger.Record) error {
	hash := record.Header.Hash()
	if p.replica.Ledger().IsPruned(record.Header.Height, hash) {
		return ledger.ErrPruned
	}
	if p.appendOnce(ctx, string(hash[:]), record) == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	// The shared attempt may have been for another node's invalid certificate.
	return p.appendOnce(ctx, string(dispersalproto.EncodeRecord(record)), record)
}

// appendOnce lets concurrent calls with one key share a verification and a write.
func (p *publisher) appendOnce(ctx context.Context, key string, record ledger.Record) error {
	select {
	case <-ctx.Done(): // A stalled disk must not delay a publication for which other disks suffice.
		return ctx.Err()
	case result := <-p.appends.DoChan(key, func() (any, error) { return nil, p.appendRecord(record) }):
		return result.Err
	}
}

func (p *publisher) appendRecord(record ledger.Record) error {
	hash := record.Header.Hash()
	if stored, _ := p.replica.Ledger().Get(hash); stored.Certificate != nil || p.log.hasDurableEntry(hash) {
		return nil
	}
	if err := p.verifyRecord(record); err != nil {
		p.runtime.CountDrop("invalid_record")
		return err
	}
	if err := runLimitedWrite(p.logWrites, 1, func() error { return p.log.appendEntry(record) }); err != nil {
		p.health.reportWriteFailure(logEntrySize, err)
		return errLogWrite
	}
	return nil
}

func (p *publisher) verifyRecord(record ledger.Record) error {
	network := p.runtime.Network
	return cmp.Or(record.Header.Verify(network), record.Certificate.VerifyStorageOnly(network, record.Header.Hash()))
}

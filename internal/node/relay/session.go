package relay

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

// Quotas of one connection. A client that exceeds one is read more slowly.
const (
	// Circuits for future heights cost work on every block of their span, even after they are closed.
	liveCircuitRate, liveCircuitBurst = 16, 256
	// Everything else is counted in units of one sample of an old height.
	workRate, workBurst = 4000, 16384

	messageCost       = 1
	circuitCost       = 8
	offerCost         = 8
	uploadCost        = 64
	queryCost         = 256 // GetHeaders and Audit.
	fraudBytesPerUnit = 512
)

// client is the entry's state for one light node's connection. It never holds the node's address.
type client struct {
	outbox               outbox
	disconnect           context.CancelFunc
	liveQuota, workQuota *rate.Limiter
	audits               auditFeed

	permit clientPermit // Of the reader.

	connectedAt time.Time // Guarded by clientSet.mutex.

	// Guarded by entry.mutex.
	circuits map[uint16]*entryCircuit
	bundles  []*replyBundle
}

func (e *entry) serveClient(conn lightlink.Conn) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	c := &client{
		disconnect: cancel, permit: clientPermit{semaphore: e.semaphore}, audits: auditFeed{table: e.monitor.beacons, sentAt: time.Now()}, circuits: map[uint16]*entryCircuit{},
		liveQuota: rate.NewLimiter(liveCircuitRate, liveCircuitBurst), workQuota: rate.NewLimiter(workRate, workBurst),
		outbox: outbox{totalSize: &e.outboxSize, pending: newSignal(), drained: newSignal(), onOverflow: func() {
			e.runtime.CountDrop("client_not_reading")
			cancel()
		}},
	}
	newest, isAccepted := e.clients.add(c)
	if !isAccepted {
		e.runtime.CountDrop("client_refused_not_ready")
		return
	}
	var writer sync.WaitGroup
	writer.Go(func() {
		defer cancel()
		c.outbox.writeMessages(ctx, conn, &c.audits)
	})
	c.outbox.send(e.newHello(newest))
	e.readMessages(ctx, c, conn)
	cancel()
	writer.Wait()
	c.permit.acquire()
	defer c.permit.release()
	e.removeCircuits(c)
	e.clients.remove(c)
}

func (e *entry) newHello(newest []ledger.Record) *lightproto.Hello {
	hello := &lightproto.Hello{Time: e.runtime.Now(), Oldest: e.ledger.Oldest(), Head: e.ledger.Head()}
	for _, record := range newest {
		if record.Rejected && len(hello.Frauds) < lightproto.MaxFraudClaimCount {
			hello.Frauds = append(hello.Frauds, lightproto.NewFraudClaim(record.Header.Height, record.Header.Hash()))
		}
	}
	return hello
}

func (e *entry) readMessages(ctx context.Context, c *client, conn lightlink.Conn) {
	for {
		data, err := conn.Read()
		if err != nil || c.workQuota.WaitN(ctx, messageCost) != nil {
			return
		}
		err = lightproto.Decode(data, func(message lightproto.Message) error { return e.handleMessage(ctx, c, message) })
		if c.permit.release(); err != nil {
			if ctx.Err() == nil {
				e.runtime.CountDrop("client_protocol_error")
			}
			return
		}
	}
}

func (e *entry) handleMessage(ctx context.Context, c *client, message lightproto.Message) error {
	if err := c.waitForQuota(ctx, message, e.ledger.Head()); err != nil {
		return err
	}
	if _, isAudit := message.(*lightproto.Audit); !isAudit { // An audit takes no shared lock, and a late answer causes dials.
		c.permit.acquire()
	}
	switch typed := message.(type) {
	case *lightproto.Open:
		return e.openCircuit(c, typed.Route, typed.Layer[:])
	case *lightproto.Move:
		return e.openCircuit(c, typed.Route, typed.Ticket[:])
	case *lightproto.Close:
		e.closeCircuit(c, typed.CircuitID)
	case *lightproto.Upload:
		e.uploads.queueClientUpload(typed)
	case *lightproto.Audit:
		defer c.outbox.pending.notify()
		return c.audits.requestAudit(typed)
	case *lightproto.Offer:
		if e.offerHeader(typed.Header) != nil {
			e.runtime.CountDrop("offer_refused")
		}
	case *lightproto.GetHeaders:
		records := e.ledger.List(typed.Heights.First, typed.Heights.Last, maxListedRecordCount)
		c.queueAnnouncements(records)
		c.outbox.pending.notify()
		return e.sendFraudProofs(ctx, c, records)
	default:
		return fmt.Errorf("unexpected message %T from a light node", message)
	}
	return nil
}

func (c *client) waitForQuota(ctx context.Context, message lightproto.Message, head uint64) error {
	cost := messageCost
	switch typed := message.(type) {
	case *lightproto.Open:
		cost = circuitCost
		if typed.Heights.First <= head {
			cost += int(min(typed.Heights.Last, head) - typed.Heights.First)
		}
		if typed.Heights.Last > head {
			if err := c.consumeQuota(ctx, c.liveQuota, 1); err != nil {
				return err
			}
		}
	case *lightproto.Move:
		cost = circuitCost
	case *lightproto.Upload:
		cost = uploadCost
	case *lightproto.Offer:
		cost = offerCost
	case *lightproto.GetHeaders, *lightproto.Audit:
		cost = queryCost
	}
	return c.consumeQuota(ctx, c.workQuota, cost)
}

func (c *client) consumeQuota(ctx context.Context, quota *rate.Limiter, cost int) error {
	if quota.AllowN(time.Now(), cost) {
		return ctx.Err()
	}
	c.permit.release()
	return quota.WaitN(ctx, cost)
}

func (c *client) queueAnnouncements(records []ledger.Record) {
	for _, record := range records {
		if record.ShardRoots != nil {
			c.outbox.sendLazily(newAnnouncement(record))
		}
	}
}

func (e *entry) sendFraudProofs(ctx context.Context, c *client, records []ledger.Record) error {
	for _, record := range records {
		if !record.Rejected {
			continue
		}
		c.permit.release()
		if c.outbox.pending.notify(); !c.outbox.waitUntilDrained(ctx) {
			return ctx.Err()
		}
		if proof, found := e.ledger.GetFraudProof(record.Header.Hash()); found {
			c.outbox.send(&lightproto.Fraud{Header: record.Header, Proof: proof})
			if err := c.workQuota.WaitN(ctx, len(proof)/fraudBytesPerUnit); err != nil {
				return err
			}
		}
	}
	return nil
}

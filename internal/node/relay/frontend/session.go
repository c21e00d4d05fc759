package frontend

import (
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/node/relay/outbox"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

// Quotas of one connection. A client that exceeds one is read more slowly.
const (
	// Circuits for future heights cost work on every block of their span, even after a disconnection.
	liveCircuitRate, liveCircuitBurst = onion.ClassCount, 16 * onion.ClassCount
	// Everything else is counted in units of one sample of an old height.
	workRate, workBurst = 4000, 16384

	messageCost = 8
	uploadCost  = 64
	queryCost   = 256
	// fraudBytesPerUnit bytes of a proof that are sent, or read from the ledger, cost one unit.
	fraudBytesPerUnit = 512
)

// maxUnflushedAnswerCount announcements about fill a write.
const maxUnflushedAnswerCount = 40

// client is the state of one light node's connection. It never holds the node's address.
type client struct {
	outbox               *outbox.Outbox
	connectedAt          time.Time
	liveQuota, workQuota *rate.Limiter
	// answerCount counts the queued messages that answer the present link message.
	answerCount int
	// deferredOffers is nil until the session's goroutine defers an offer.
	deferredOffers *deferredOffers
	// isFlushScheduled is set while a broadcast has yet to flush a standby's outbox.
	isFlushScheduled atomic.Bool
	// deferredAnswerCount counts the timers of answerHeaderQuery.
	deferredAnswerCount atomic.Int32
}

// ServeClient serves one light node until its connection ends.
func (f *Frontend) ServeClient(conn lightlink.Conn) {
	c := &client{
		outbox:      outbox.New(conn, f.outboxLimit),
		connectedAt: time.Now(),
		liveQuota:   rate.NewLimiter(liveCircuitRate, liveCircuitBurst),
		workQuota:   rate.NewLimiter(workRate, workBurst),
	}
	if !f.clients.add(c) {
		return
	}
	defer f.endSession(c)
	if nextEpoch := f.nextEpoch.Load(); nextEpoch != nil {
		c.queueMessages(nextEpoch)
	}
	// The greeting reads the evidence from the ledger, so a restart loses none.
	c.queueMessages(f.catalog.ListRecentEvidence()...)
	f.answerPoll(c, header.MaxHeight)
	c.flushAnswers()
	for {
		data, err := conn.Read()
		if err != nil || f.handleData(c, data) != nil {
			return
		}
	}
}

func (f *Frontend) endSession(c *client) {
	c.outbox.Close()
	c.deferredOffers.stopWorker()
	f.monitors.set(c, lightproto.NoEntry)
	f.clients.remove(c)
}

func (c *client) queueMessages(messages ...lightproto.Message) {
	for _, message := range messages {
		c.outbox.Enqueue(outbox.Encode(message))
	}
}

// queueAnswers lets the answers to one link message share a write.
func (c *client) queueAnswers(messages ...lightproto.Message) {
	c.queueMessages(messages...)
	if c.answerCount += len(messages); c.answerCount >= maxUnflushedAnswerCount {
		c.flushAnswers()
	}
}

// flushAnswers writes on the session's goroutine, so a node's requests are read no faster than it reads the answers.
func (c *client) flushAnswers() {
	if c.answerCount > 0 {
		c.answerCount = 0
		c.outbox.Flush()
	}
}

func (f *Frontend) handleData(c *client, data []byte) error {
	err := f.consumeQuota(c, c.workQuota, 1)
	if err == nil {
		err = lightproto.Decode(data, func(message lightproto.Message) error { return f.handleMessage(c, message) })
	}
	if err != nil && f.sessionContext.Err() == nil {
		f.runtime.CountDrop("client_protocol_error")
	}
	c.flushAnswers()
	return err
}

func (f *Frontend) handleMessage(c *client, message lightproto.Message) error {
	if err := f.chargeMessage(c, message); err != nil {
		return err
	}
	switch typed := message.(type) {
	case *lightproto.Subscribe:
		f.monitors.set(c, lightproto.NoEntry)
		f.clients.handleSubscribe(c, typed, f.isReady.Load())
	case *lightproto.Open:
		if subscription := f.clients.getSubscription(c); subscription != nil {
			return subscription.OpenCircuit(typed)
		}
		f.runtime.CountDrop("client_not_subscribed") // The relay may just have ended the subscription.
	case *lightproto.Close:
		if subscription := f.clients.getSubscription(c); subscription != nil {
			subscription.CloseCircuit(typed.CircuitID)
		}
	case *lightproto.Prepare:
		f.handlers.Prepare(typed)
	case *lightproto.Upload:
		f.handlers.Upload(typed)
	case *lightproto.Offer:
		return f.handleOffer(c, typed)
	case *lightproto.Poll:
		f.answerPoll(c, typed.Head)
	case *lightproto.Monitor:
		return f.handleMonitor(c, typed.EntryIndex)
	case *lightproto.GetHeaders:
		f.answerHeaderQuery(c, typed.Heights)
	case *lightproto.GetRecord:
		if record, found := f.replica.Ledger().Get(typed.HeaderHash); found {
			c.queueAnswers(f.catalog.DescribeRecords(record)...)
		}
	case *lightproto.GetAges:
		c.queueAnswers(f.catalog.GetCertificateAges())
	case *lightproto.GetMissingHeights:
		f.queueMissingHeightsQuery(c)
	case *lightproto.GetFraudParts:
		return f.sendFraudParts(c, typed)
	default:
		return fmt.Errorf("unexpected message %T from a light node", message)
	}
	return nil
}

func (f *Frontend) chargeMessage(c *client, message lightproto.Message) error {
	cost := messageCost
	switch typed := message.(type) {
	case *lightproto.Open:
		head := f.getHead()
		if typed.Heights.First <= head {
			cost += int(min(typed.Heights.Last, head)-typed.Heights.First) * onion.ShardsPerClass
		}
		if typed.Heights.Last > head {
			if err := f.consumeQuota(c, c.liveQuota, 1); err != nil {
				return err
			}
		}
	case *lightproto.Upload:
		cost = uploadCost + messageCost*(len(typed.Blocks)-1)
	case *lightproto.Offer:
		if len(typed.Certificate) > 0 {
			cost = uploadCost
		}
	case *lightproto.Subscribe, *lightproto.Prepare, *lightproto.Poll, *lightproto.Monitor,
		*lightproto.GetHeaders, *lightproto.GetRecord, *lightproto.GetAges, *lightproto.GetMissingHeights:
		cost = queryCost
	}
	return f.consumeQuota(c, c.workQuota, cost)
}

func (f *Frontend) consumeQuota(c *client, quota *rate.Limiter, cost int) error {
	if quota.AllowN(time.Now(), cost) {
		return nil
	}
	f.runtime.CountDrop("client_throttled")
	c.flushAnswers()
	return quota.WaitN(f.sessionContext, cost)
}

// sendFraudParts fails if the relay lacks a requested part. The connection then ends, so no node waits for that part.
func (f *Frontend) sendFraudParts(c *client, request *lightproto.GetFraudParts) error {
	parts, chargedSize := f.catalog.GetProofParts(request.HeaderHash)
	endIndex := request.FirstIndex + request.PartCount
	if endIndex > len(parts) {
		return fmt.Errorf("fraud proof of header %s has %d parts, expected at least %d", request.HeaderHash, len(parts), endIndex)
	}
	chargedSize += c.outbox.EnqueueInOneTurn(parts[request.FirstIndex:endIndex])
	c.outbox.StartFlush()
	return f.consumeQuota(c, c.workQuota, chargedSize/fraudBytesPerUnit)
}

package relay

import (
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/store/ledger"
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
)

// client is the entry's state for one light node's connection. It never holds the node's address.
type client struct {
	outbox               outbox
	liveQuota, workQuota *rate.Limiter
	// hasAskedRevision is set if the node accepts the messages of revision 1.
	hasAskedRevision atomic.Bool
	// hasAskedToWait is set from a query for a WaitPermit until the answer to the next Subscribe.
	hasAskedToWait atomic.Bool
	// subscriber is nil unless this relay is the node's entry. It is guarded by entry.mutex.
	subscriber *subscriber
	// deferredOffers is nil until the session's goroutine defers an offer.
	deferredOffers *deferredOffers
}

func (e *entry) serveClient(conn lightlink.Conn) {
	c := &client{
		outbox:    outbox{conn: conn, limit: &e.outboxLimit},
		liveQuota: rate.NewLimiter(liveCircuitRate, liveCircuitBurst),
		workQuota: rate.NewLimiter(workRate, workBurst),
	}
	if !e.addClient(c) {
		return
	}
	defer e.removeClient(c)
	e.greetClient(c)
	for {
		data, err := conn.Read()
		if err != nil || e.handleData(c, data) != nil {
			return
		}
	}
}

func (e *entry) addClient(c *client) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.sessionContext.Err() != nil {
		return false
	}
	e.sessions.Add(1)
	e.clients[c] = struct{}{}
	e.evictWaitingClient()
	return true
}

func (e *entry) removeClient(c *client) {
	c.outbox.close()
	c.deferredOffers.stopWorker()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.removeSubscription(c)
	delete(e.reservations, c)
	delete(e.waitingClients, c)
	delete(e.watches, c)
	delete(e.clients, c)
	e.sessions.Done()
}

// shutDown ends every session and waits for them.
func (e *entry) shutDown() {
	e.endSessions()
	e.mutex.Lock()
	for c := range e.clients {
		c.outbox.close()
	}
	e.mutex.Unlock()
	e.sessions.Wait()
}

// greetClient reads the recent fraud proofs from the ledger, so a restart loses none.
func (e *entry) greetClient(c *client) {
	firstHeight := subtractHeights(e.getHead(), header.HeightWindow)
	summaries := e.ledger.ListSummaries(firstHeight, header.MaxHeight, maxListedRecordCount)
	for _, summary := range summaries {
		e.queueEvidence(c, summary)
	}
	e.queueRecentEvidence(c, firstHeight, summaries)
	e.handlePoll(c, lightproto.Poll{Head: header.MaxHeight})
}

func (e *entry) handleData(c *client, data []byte) error {
	err := e.consumeQuota(c.workQuota, 1)
	if err == nil {
		err = lightproto.Decode(data, func(message lightproto.Message) error { return e.handleMessage(c, message) })
	}
	if err != nil && e.sessionContext.Err() == nil {
		e.runtime.CountDrop("client_protocol_error")
	}
	return err
}

func (e *entry) handleMessage(c *client, message lightproto.Message) error {
	if err := e.chargeMessage(c, message); err != nil {
		return err
	}
	switch typed := message.(type) {
	case *lightproto.Subscribe:
		e.handleSubscribe(c, typed)
	case *lightproto.Open:
		return e.openCircuit(c, typed)
	case *lightproto.Prepare:
		e.preparations.toMiddles.addElements(typed.MiddleIndex, []onion.Preparation{typed.Preparation})
	case *lightproto.Close:
		e.closeCircuit(c, typed.CircuitID)
	case *lightproto.Upload:
		e.uploads.queueClientUpload(typed)
	case *lightproto.Offer:
		if e.offerHeader(typed.Header) != nil {
			e.runtime.CountDrop("offer_refused")
		}
	case *lightproto.CertifiedOffer:
		return e.handleCertifiedOffer(c, typed)
	case *lightproto.Poll:
		e.handlePoll(c, *typed)
	case *lightproto.GetHeaders:
		e.sendHeaders(c, typed.Heights)
	case *lightproto.GetRecord:
		e.sendRecord(c, typed.HeaderHash)
	case *lightproto.GetFraudParts:
		return e.sendFraudParts(c, typed)
	default:
		return fmt.Errorf("unexpected message %T from a light node", message)
	}
	return nil
}

func (e *entry) chargeMessage(c *client, message lightproto.Message) error {
	cost := messageCost
	switch typed := message.(type) {
	case *lightproto.Open:
		head := e.getHead()
		if typed.Heights.First <= head {
			cost += int(min(typed.Heights.Last, head)-typed.Heights.First) * onion.ShardsPerClass
		}
		if typed.Heights.Last > head {
			if err := e.consumeQuota(c.liveQuota, 1); err != nil {
				return err
			}
		}
	case *lightproto.Upload:
		cost = uploadCost + messageCost*(len(typed.Blocks)-1)
	case *lightproto.CertifiedOffer:
		cost = uploadCost
	case *lightproto.Subscribe, *lightproto.Prepare, *lightproto.Poll, *lightproto.GetHeaders, *lightproto.GetRecord:
		cost = queryCost
	}
	return e.consumeQuota(c.workQuota, cost)
}

func (e *entry) consumeQuota(quota *rate.Limiter, cost int) error {
	if quota.AllowN(time.Now(), cost) {
		return nil
	}
	e.runtime.CountDrop("client_throttled")
	return quota.WaitN(e.sessionContext, cost)
}

func (e *entry) queueRecords(c *client, records []ledger.Record) {
	for _, record := range records {
		if !e.queueEvidence(c, record.Summarize()) && e.isAnnounceable(record) {
			c.outbox.enqueue(encodeMessage(newAnnouncement(record)))
		}
	}
}

func (e *entry) sendHeaders(c *client, heights onion.HeightRange) {
	// A relay that is catching up may lack any record, and one that fills a gap lacks the oldest ones.
	isCaughtUp := e.isReady.Load()
	known := onion.HeightRange{First: max(heights.First, e.oldestHeight.Load()), Last: min(heights.Last, e.getHead())}
	records := e.ledger.List(heights.First, heights.Last, maxListedRecordCount)
	e.queueRecords(c, records)
	if isCaughtUp && len(records) < maxListedRecordCount {
		for _, unused := range lightproto.SplitIntoRanges(listUnusedHeights(known, records)) {
			c.outbox.enqueue(encodeMessage(&lightproto.UnusedHeights{Heights: unused}))
		}
	}
	c.outbox.flush()
}

// listUnusedHeights omits a height with only a storage certificate, because relays have yet to certify its block.
func listUnusedHeights(heights onion.HeightRange, records []ledger.Record) (unused []uint64) {
	isUsed := map[uint64]bool{}
	for _, record := range records {
		if record.Certificate != nil || record.JointCertificate != nil || record.Rejected {
			isUsed[record.Header.Height] = true
		}
	}
	for height := heights.First; height <= heights.Last; height++ {
		if !isUsed[height] {
			unused = append(unused, height)
		}
	}
	return unused
}

func (e *entry) sendRecord(c *client, hash header.Hash) {
	if hash == lightproto.RevisionQueryHash {
		c.hasAskedRevision.Store(true)
		c.outbox.enqueue(encodeMessage(&lightproto.Revision{Number: lightproto.CurrentRevision})) // It leaves with the next write.
	} else if hash == lightproto.AgesQueryHash {
		c.outbox.enqueue(e.encodeCertificateAges(e.getHead()))
		c.outbox.flush()
	} else if hash == lightproto.MissingHeightsQueryHash {
		e.queueMissingHeightsQuery(c)
	} else if hash == lightproto.WaitQueryHash {
		c.hasAskedToWait.Store(true)
	} else if record, found := e.ledger.Get(hash); found {
		e.queueRecords(c, []ledger.Record{record})
		c.outbox.flush()
	}
}

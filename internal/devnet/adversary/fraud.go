package adversary

import (
	"context"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/devnet/adversary/attack"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

const (
	// A concealing relay sends up to falseNoticeCount notices per falseNoticeInterval, which is more than a node requests.
	falseNoticeCount    = 24
	falseNoticeInterval = time.Second
	// A connection's false notices stay below a light node's quota, because the node would close it and so end the
	// concealment. The burst exceeds the notices that a node remembers, and leaves room for true ones.
	falseNoticeBurst, falseNoticesPerBlockInterval = 80, 2
	// falseProofSize is the size of the line proof of an 8 MiB block.
	falseProofSize = 107_623
	// slowPartInterval separates the parts of a slow proof, so that its last part misses the deadline of P3.
	slowPartInterval = 3 * time.Second
)

// inventedHashPrefix starts the hashes of false notices, so that a relay recognizes requests for them without state.
var inventedHashPrefix = [8]byte([]byte("invented"))

// falseProof is what a relay sends in place of its honest code when it is asked for the proof of one header.
type falseProof struct {
	// parts holds encoded messages, which all connections share. Requests for further parts get no answer.
	parts        [][]byte
	partInterval time.Duration
}

func newFalseProof(fraud *lightproto.Fraud) *falseProof {
	proof := &falseProof{}
	for _, part := range fraud.ListParts() {
		proof.parts = append(proof.parts, encodeMessages(part))
	}
	return proof
}

// proofSelector returns the proof for conn, or nil if the honest code answers it.
type proofSelector = func(conn *filteredConn) *falseProof

// interceptProofRequest reports whether message asks for a false proof, which it then answers in the background.
func (c *filteredConn) interceptProofRequest(message lightproto.Message) bool {
	request, isRequest := message.(*lightproto.GetFraudParts)
	if !isRequest {
		return false
	}
	selectProof, found := c.entry.proofSelectors.Load(request.HeaderHash)
	if !found {
		return [len(inventedHashPrefix)]byte(request.HeaderHash[:]) == inventedHashPrefix
	}
	proof := selectProof.(proofSelector)(c)
	if proof == nil {
		return false
	}
	go func() {
		for index := request.FirstIndex; index < min(request.FirstIndex+request.PartCount, len(proof.parts)); index++ {
			if index > 0 {
				time.Sleep(proof.partInterval)
			}
			if c.writeUnfiltered(proof.parts[index]) != nil {
				return
			}
		}
	}()
	return true
}

// sendFraudProofs offers one proof each to half of the clients, and sends every other one of them its first parts
// unasked. A client disconnects after its first invalid proof, and later attacks need the others.
func (e *colludingEntry) sendFraudProofs(accused header.Header, proofs [][]byte) {
	conns, offered := e.listConns(), map[*filteredConn]*falseProof{}
	for index, proof := range proofs {
		group := conns[index*len(conns)/(2*len(proofs)) : (index+1)*len(conns)/(2*len(proofs))]
		fraud := &lightproto.Fraud{Header: accused, Proof: proof}
		forged := newFalseProof(fraud)
		for _, conn := range group {
			offered[conn] = forged
		}
		defer injectMessages(group[:len(group)/2], fraud.ListParts()[:2]...)
		defer injectMessages(group[len(group)/2:], fraud.NewNotice())
	}
	e.proofSelectors.Store(accused.Hash(), func(conn *filteredConn) *falseProof { return offered[conn] })
}

// stallProof answers the requests for the proof of concealed as delivery says, until ctx ends.
// No node receives the last part before the deadline of P3, so the proof consists of zeros.
func (e *colludingEntry) stallProof(ctx context.Context, concealed header.Header, delivery string) {
	proof := newFalseProof(&lightproto.Fraud{Header: concealed, Proof: make([]byte, falseProofSize)})
	switch delivery {
	case attack.DeliverySlow:
		proof.partInterval = slowPartInterval
	case attack.DeliveryTruncated:
		proof.parts = proof.parts[:len(proof.parts)-1]
	default:
		proof.parts = nil
	}
	e.proofSelectors.Store(concealed.Hash(), func(*filteredConn) *falseProof { return proof })
	context.AfterFunc(ctx, func() { e.proofSelectors.Delete(concealed.Hash()) })
}

// sendFalseNotices makes clients spend their requests on proofs that this relay does not complete or that do not exist.
// A relay with a delivery offers only the concealed proof, to every client and before any honest relay can.
func (e *colludingEntry) sendFalseNotices(ctx context.Context, concealed header.Header, options attack.Options) {
	e.stallProof(ctx, concealed, options.Delivery)
	withheld := &lightproto.FraudNotice{Height: concealed.Height, HeaderHash: concealed.Hash(), ProofSize: falseProofSize}
	if options.Delivery != "" {
		injectMessages(e.listConns(), withheld)
		return
	}
	for isRunning := true; isRunning; isRunning = timing.Sleep(ctx, falseNoticeInterval) {
		var notices []lightproto.Message
		for range falseNoticeCount {
			invented := *withheld
			invented.HeaderHash = header.Hash(generateBytes(len(header.Hash{})))
			copy(invented.HeaderHash[:], inventedHashPrefix[:])
			notices = append(notices, &invented)
		}
		var byClass [classCount][]*filteredConn
		for _, conn := range e.listConns() {
			byClass[conn.class] = append(byClass[conn.class], conn)
		}
		injectMessagesWith(byClass[classLagging], limitNotices(nil, notices, options.FloodNotices))
		injectMessagesWith(byClass[classSampling], limitNotices(encodeMessages(withheld), notices, options.FloodNotices))
	}
}

// limitNotices returns a function that returns data followed by notices: all if isFlood is set, else those within the connection's quota.
func limitNotices(data []byte, notices []lightproto.Message, isFlood bool) func(*filteredConn) []byte {
	lengths := []int{len(data)}
	for _, falseNotice := range notices {
		data = lightproto.Append(data, falseNotice)
		lengths = append(lengths, len(data))
	}
	return func(conn *filteredConn) []byte {
		count := 0
		for count < len(notices) && (isFlood || conn.noticeQuota.Allow()) {
			count++
		}
		return data[:lengths[count]]
	}
}

func revealsFraud(message lightproto.Message, hash header.Hash) bool {
	switch typed := message.(type) {
	case *lightproto.Rejection:
		return typed.Header.Hash() == hash
	case *lightproto.FraudNotice:
		return typed.HeaderHash == hash
	default:
		return false
	}
}

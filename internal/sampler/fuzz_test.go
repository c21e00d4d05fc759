package sampler

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

// FuzzMessageSequence lets relays send anything in any order. Each three bytes select an event, a connection and an
// argument. No verdict may be wrong, and the node must work again once the relays do.
func FuzzMessageSequence(f *testing.F) {
	network, keys := newTestNetwork(f, 9)
	random := rand.NewChaCha8([32]byte{})
	for range 12 {
		script := make([]byte, 600)
		_, _ = random.Read(script)
		f.Add(script)
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		s := newSimulationOn(t, network, keys, 1)
		misencoded, fraud := s.newFraud(4)
		blocks := []*testBlock{s.newBlock(1), s.newBlock(2), s.newUncertifiedBlock(3), misencoded, s.newBlock(30)}
		withheld := blocks[1]
		s.dropReplies(func(c testCircuit, b *testBlock) bool { return b == withheld && c.Class == 0 })
		for step := range slices.Chunk(script[:len(script)/3*3], 3) {
			if len(s.connections.List()) > 0 {
				s.playEvent(step[0], s.connections.List()[int(step[1])%len(s.connections.List())].RelayIndex, step[2], blocks, fraud)
			}
			s.advanceClock(time.Duration(step[1]) * 4 * time.Millisecond)
		}
		s.publishBlock(s.newBlock(31))
		s.advanceClock(6 * time.Minute)
		s.requireStatus(s.publishBlock(s.newBlock(32)), StatusAvailable)
		for _, verdict := range s.verdicts {
			isUnobtainable := verdict.Height >= 2 && verdict.Height <= 4
			if (verdict.Status == StatusAvailable && isUnobtainable) || (verdict.Status == StatusRejected && verdict.Height != 4) {
				t.Errorf("wrong verdict %+v", verdict)
			}
		}
	})
}

func (s *simulation) playEvent(kind byte, relayIndex int, argument byte, blocks []*testBlock, fraud *lightproto.Fraud) {
	b := blocks[int(argument)%len(blocks)]
	hints := s.newHints()
	hints.Incarnations[int(argument)%len(s.relays)] = 0
	messages := []lightproto.Message{
		&b.Announcement,
		&lightproto.Announcement{Header: b.Header, ShardRoots: b.ShardRoots},
		&lightproto.Announcement{Header: b.Header, ShardRoots: b.ShardRoots, Certificate: blocks[0].Certificate},
		&lightproto.FraudPart{Data: b.Header.Append(nil)},
		&lightproto.FraudNotice{Height: b.Header.Height, HeaderHash: b.hash, ProofSize: len(fraud.Proof)},
		&lightproto.Status{Head: uint64(argument), Pruned: uint64(argument / 8), DownRelays: wire.Bitmap{argument}},
		&lightproto.CircuitStatus{CircuitID: s.opened[len(s.opened)-1].id - uint16(argument%8), State: lightproto.CircuitState(argument % 3)},
		&lightproto.Refusal{RetryDelay: time.Duration(argument%60) * time.Second, Reason: lightproto.RefusalReason(argument % 4), MayWait: argument%3 == 0},
		newRecoveryCall(b),
		&lightproto.Replies{HeaderHash: b.hash, ReplySize: 1, Entries: []byte{0, argument, 0}},
		&lightproto.EntryDown{EntryIndex: max(s.getEntryIndex(), 0), DownRelays: wire.Bitmap{argument}},
		&lightproto.CertificateAges{Ages: []lightproto.CertificateAge{{Height: uint64(argument) + 1}}},
		hints,
	}
	switch index := int(kind) % (len(messages) + 4); index {
	case len(messages):
		s.HandleDisconnect(s.clock, relayIndex)
	case len(messages) + 1:
		s.deliverReplies(relayIndex, b, s.relays[relayIndex].circuits...)
	case len(messages) + 2:
		s.RequestHeight(s.clock, uint64(argument))
	case len(messages) + 3:
		s.deliverFraud(relayIndex, &lightproto.Fraud{Header: b.Header, Proof: fraud.Proof})
	default:
		s.deliverMessage(relayIndex, messages[index])
	}
}

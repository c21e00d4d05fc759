package adversary

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

// kindNotice is the request with which the producer starts an attack at a
// colluding server. Honest servers have no handler for it.
const kindNotice transport.Kind = 127

const noticeVersion = 2

// notice gives a colluding server the headers of one block of the timeline. A
// storage node replies with a vote for each, a relay with nothing.
type notice struct {
	blockIndex int
	records    []ledger.Record // not empty
	// forgedProofs are for attack.ForgedFraudProof. Forging them once leaves the machine's CPU time to honest nodes.
	forgedProofs [][]byte
}

func (n notice) encode() []byte {
	encoded := binary.BigEndian.AppendUint32([]byte{noticeVersion}, uint32(n.blockIndex))
	encoded = wire.AppendList(encoded, n.records, ledger.Record.Append)
	return wire.AppendList(encoded, n.forgedProofs, func(proof, dst []byte) []byte { return wire.AppendVariable(dst, proof) })
}

func decodeNotice(payload []byte) (notice, error) {
	reader := wire.NewReader(payload)
	reader.ExpectVersion(noticeVersion)
	decoded := notice{blockIndex: int(reader.ReadUint32()), records: wire.ReadList(reader, header.MinSize, ledger.ReadRecord)}
	decoded.forgedProofs = wire.ReadList(reader, 1, func(reader *wire.Reader) []byte { return reader.ReadVariable(transport.MaxFrameSize) })
	if len(decoded.records) == 0 {
		reader.Fail(fmt.Errorf("notice for blockIndex %d has no header", decoded.blockIndex))
	}
	return decoded, reader.Finish()
}

func handleNotices(mesh transport.Mesh, handle func(notice) ([]byte, error)) {
	mesh.HandleRequest(kindNotice, transport.RequestOptions{MaxSize: transport.MaxFrameSize},
		func(_ context.Context, from roster.NodeID, payload []byte) ([]byte, error) {
			if from.Role != roster.RoleProducer {
				return nil, fmt.Errorf("notice from %v, expected the producer", from)
			}
			received, err := decodeNotice(payload)
			if err != nil {
				return nil, err
			}
			return handle(received)
		})
}

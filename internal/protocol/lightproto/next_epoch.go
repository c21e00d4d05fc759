package lightproto

import "github.com/baltra/dasnet/internal/base/wire"

const typeNextEpoch messageType = 24

// maxLinkSummarySize exceeds the summary of a link with any roster.
const maxLinkSummarySize = 2 << 10

// NextEpoch says that the connection's epoch ends. Summary is the link without its body, which the roster of this epoch verifies.
type NextEpoch struct{ Summary []byte }

func (*NextEpoch) getType() messageType           { return typeNextEpoch }
func (m *NextEpoch) appendBody(dst []byte) []byte { return wire.AppendVariable(dst, m.Summary) }
func (m *NextEpoch) readBody(reader *wire.Reader) {
	m.Summary = reader.ReadVariable(maxLinkSummarySize)
}

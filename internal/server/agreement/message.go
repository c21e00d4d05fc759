package agreement

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

// The requests between the servers of an epoch.
const (
	// The reply to kindVote is a vote. It is empty from a relay, and while a promise is not confirmed.
	kindVote      transport.Kind = 123
	kindGetReport transport.Kind = 124
	// The reply to kindConfirm is the server's incarnation.
	kindConfirm transport.Kind = 125
)

// The error codes of kindVote.
const (
	// codeUnknownProposal asks for the request again, with the proposal.
	codeUnknownProposal transport.ErrorCode = 1
	// codeOutdated means that the server's report explains the refusal.
	codeOutdated transport.ErrorCode = 2
)

const (
	formatVersion   = 1
	statementDomain = "dasnet/ballot/v1"

	statementSize    = 1 + 8 + 32 + 8
	maxCertifiedSize = statementSize + 4 + header.MaxCertificateSize
	maxRequestSize   = 1 + statementSize + maxCertifiedSize + 4 + epoch.MaxLinkSize
	maxReportSize    = 1 + 1 + maxCertifiedSize + 8 + 8 + 4 + epoch.MaxLinkSize
	// A request of kindGetReport is the version, a flag and the hash of the caller's proposal.
	reportRequestSize = 1 + 1 + 32
)

func (s statement) appendTo(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint64(append(dst, byte(s.phase)), s.round)
	return binary.BigEndian.AppendUint64(append(dst, s.proposalHash[:]...), s.firstHeight)
}

func readStatement(reader *wire.Reader) statement {
	s := statement{phase(reader.ReadUint8()), ballot{reader.ReadUint64(), reader.ReadHash(), reader.ReadUint64()}}
	if s.phase > phaseSign || s.firstHeight > header.MaxHeight || s.phase == phaseNone && s.ballot != (ballot{}) {
		reader.Fail(fmt.Errorf("invalid statement of phase %d with first height %d", s.phase, s.firstHeight))
	}
	return s
}

// encodePreimage returns what a vote for s signs. The epoch keeps a certificate of any other one from counting in network.
func (s statement) encodePreimage(network *roster.Network) []byte {
	return s.appendTo(binary.BigEndian.AppendUint32(slices.Concat([]byte(statementDomain), network.ID[:]), network.Epoch))
}

func (c certified) appendTo(dst []byte) []byte {
	return wire.AppendVariable(c.statement.appendTo(dst), c.certificate)
}

func readCertified(reader *wire.Reader) certified {
	return certified{readStatement(reader), slices.Clone(reader.ReadVariable(header.MaxCertificateSize))}
}

func appendProposal(dst []byte, proposal *epoch.Proposal) []byte {
	if proposal == nil {
		return wire.AppendVariable(dst, nil)
	}
	return wire.AppendVariable(dst, proposal.Encode())
}

// readProposal returns nil for an absent proposal.
func readProposal(reader *wire.Reader) *epoch.Proposal {
	encoded := reader.ReadVariable(epoch.MaxLinkSize)
	if len(encoded) == 0 {
		return nil
	}
	proposal, err := epoch.DecodeProposal(encoded)
	reader.Fail(err)
	return proposal
}

func newMessageReader(payload []byte) *wire.Reader {
	reader := wire.NewReader(payload)
	reader.ExpectVersion(formatVersion)
	return reader
}

// encodeRequest omits a nil proposal.
func encodeRequest(r request, proposal *epoch.Proposal) []byte {
	return appendProposal(r.basis.appendTo(r.appendTo([]byte{formatVersion})), proposal)
}

func decodeRequest(payload []byte) (request, *epoch.Proposal, error) {
	reader := newMessageReader(payload)
	r, proposal := request{readStatement(reader), readCertified(reader)}, readProposal(reader)
	reader.Fail(r.checkBasis())
	return r, proposal, reader.Finish()
}

// report is a server's state as its peers and its next run get it.
type report struct {
	// hasLink replaces the other fields.
	hasLink bool
	state   state
	// proposal is that of state.best. It is nil if the recipient has it.
	proposal *epoch.Proposal
}

func (r report) encode() []byte {
	dst := r.state.best.appendTo(wire.AppendBool([]byte{formatVersion}, r.hasLink))
	return appendProposal(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, r.state.round), r.state.fence), r.proposal)
}

func decodeReport(payload []byte) (report, error) {
	reader := newMessageReader(payload)
	decoded := report{reader.ReadBool(), state{best: readCertified(reader), round: reader.ReadUint64(), fence: reader.ReadUint64()}, readProposal(reader)}
	return decoded, reader.Finish()
}

func encodeReportRequest(mustBeCurrent bool, knownProposal header.Hash) []byte {
	return append(wire.AppendBool([]byte{formatVersion}, mustBeCurrent), knownProposal[:]...)
}

func decodeReportRequest(payload []byte) (mustBeCurrent bool, knownProposal header.Hash, _ error) {
	reader := newMessageReader(payload)
	mustBeCurrent, knownProposal = reader.ReadBool(), reader.ReadHash()
	return mustBeCurrent, knownProposal, reader.Finish()
}

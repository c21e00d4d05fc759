package lightproto

import (
	"fmt"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
)

const (
	typeRevision       messageType = 10
	typeCertifiedOffer messageType = 41

	// CertifiedOfferRevision is the first revision that has CertifiedOffer.
	CertifiedOfferRevision = 1
	// CurrentRevision is what a relay of this release reports.
	CurrentRevision = CertifiedOfferRevision
)

// RevisionQueryHash, in a GetRecord, asks for a Revision. A relay of revision 0 finds no such header and does not answer.
var RevisionQueryHash = header.Hash([]byte("dasnet light messages: revision?"))

// Revision tells which additional messages a relay accepts within the link's version. Only a node that asks receives it.
type Revision struct{ Number uint8 }

func (*Revision) getType() messageType           { return typeRevision }
func (m *Revision) appendBody(dst []byte) []byte { return append(dst, m.Number) }
func (m *Revision) readBody(reader *wire.Reader) { m.Number = reader.ReadUint8() }

// CertifiedOffer is an Offer with the header's joint certificate.
type CertifiedOffer struct {
	Header      header.Header
	Certificate header.Certificate
}

func (*CertifiedOffer) getType() messageType { return typeCertifiedOffer }

func (m *CertifiedOffer) appendBody(dst []byte) []byte {
	return append(m.Header.Append(dst), m.Certificate...)
}

func (m *CertifiedOffer) readBody(reader *wire.Reader) {
	*m = CertifiedOffer{Header: header.Read(reader), Certificate: reader.ReadRemaining()}
	if len(m.Certificate) > header.MaxJointCertificateSize {
		reader.Fail(fmt.Errorf("certificate size %d exceeds %d", len(m.Certificate), header.MaxJointCertificateSize))
	}
}

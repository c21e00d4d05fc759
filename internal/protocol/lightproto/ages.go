package lightproto

import (
	"encoding/binary"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
)

const typeCertificateAges messageType = 11

// MaxCertificateAge exceeds every age in CertificateAges.
const MaxCertificateAge = time.Minute

// CertificateAge is the time, in whole milliseconds, since a relay got the joint certificate at Height.
type CertificateAge struct {
	Height uint64
	Age    time.Duration
}

// AgesQueryHash, in a GetRecord, asks for CertificateAges. A relay of an earlier release finds no such header and does not answer.
var AgesQueryHash = header.Hash([]byte("dasnet light messages: the ages?"))

// CertificateAges precedes the Hints that accept a node which has asked for the Revision.
// It shows a new node which blocks were certified while it connected.
type CertificateAges struct{ Ages []CertificateAge }

func (*CertificateAges) getType() messageType { return typeCertificateAges }

func (m *CertificateAges) appendBody(dst []byte) []byte {
	return wire.AppendList(dst, m.Ages, func(age CertificateAge, dst []byte) []byte {
		return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(dst, age.Height), uint16(age.Age/time.Millisecond))
	})
}

func (m *CertificateAges) readBody(reader *wire.Reader) {
	m.Ages = wire.ReadList(reader, 10, func(reader *wire.Reader) CertificateAge {
		return CertificateAge{Height: readHeight(reader), Age: time.Duration(reader.ReadUint16()) * time.Millisecond}
	})
}

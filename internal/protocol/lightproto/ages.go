package lightproto

import (
	"encoding/binary"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
)

const typeCertificateAges, typeGetAges messageType = 11, 42

// MaxCertificateAge exceeds every age in CertificateAges.
const MaxCertificateAge = time.Minute

// CertificateAge is the time, in whole milliseconds, since a relay got the joint certificate at Height.
type CertificateAge struct {
	Height uint64
	Age    time.Duration
}

// GetAges asks for CertificateAges.
type GetAges struct{ emptyBody }

func (*GetAges) getType() messageType { return typeGetAges }

// CertificateAges answers GetAges, and precedes the Hints that accept a Subscribe.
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

package relay

import (
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

// encodeCertificateAges covers the newest header.HeightWindow heights up to head. A joint certificate
// restarts its record's retention, so the record's age is at most that of the certificate.
func (e *entry) encodeCertificateAges(head uint64) queuedMessage {
	var message lightproto.CertificateAges
	for _, record := range e.listCertified(subtractHeights(head, header.HeightWindow-1), head) {
		if age := max(0, e.ledger.GetAge(record)); age < lightproto.MaxCertificateAge {
			message.Ages = append(message.Ages, lightproto.CertificateAge{Height: record.Header.Height, Age: age})
		}
	}
	return encodeSharedMessage(&message)
}

package blocklog

import (
	"encoding/binary"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
)

const (
	receiptVersion = 1
	// failedDeliveryVersion is that of the receipts of commit 22014cf that end with the times of failed deliveries.
	failedDeliveryVersion = 2
	keyListVersion        = 1
)

// receipt is what the producer keeps of a block to answer a repeated submission.
type receipt struct {
	header      header.Header
	certificate header.Certificate
	certifiedAt time.Time // when this producer learned of the certificate, or first delivered the receipt
	// keys has the header's key, if any. A header of version 1 may have several.
	keys []header.KeyDigest
}

func (r receipt) encode(isDelivered bool) []byte {
	content := wire.AppendVariable(r.header.Append([]byte{receiptVersion}), r.certificate)
	content = wire.AppendBool(binary.BigEndian.AppendUint64(content, uint64(r.certifiedAt.UnixMilli())), isDelivered)
	return wire.AppendChecksum(wire.AppendList(content, r.keys, func(key header.KeyDigest, dst []byte) []byte { return append(dst, key[:]...) }))
}

func decodeReceipt(content []byte) (decoded receipt, isDelivered bool, err error) {
	reader, version := wire.NewCheckedReader(content), uint8(receiptVersion)
	if len(content) > 0 && content[0] == failedDeliveryVersion {
		version = failedDeliveryVersion
	}
	reader.ExpectVersion(version)
	decoded.header, decoded.certificate = header.Read(reader), reader.ReadVariable(header.MaxJointCertificateSize)
	decoded.certifiedAt, isDelivered, decoded.keys = time.UnixMilli(int64(reader.ReadUint64())), reader.ReadBool(), readKeys(reader)
	if version == failedDeliveryVersion {
		wire.ReadList(reader, 8, (*wire.Reader).ReadUint64)
	}
	return decoded, isDelivered, reader.Finish()
}

func decodeKeyList(content []byte) ([]header.KeyDigest, error) {
	reader := wire.NewCheckedReader(content)
	reader.ExpectVersion(keyListVersion)
	keys := readKeys(reader)
	return keys, reader.Finish()
}

func readKeys(reader *wire.Reader) []header.KeyDigest {
	return wire.ReadList(reader, len(header.KeyDigest{}), func(reader *wire.Reader) (key header.KeyDigest) {
		reader.ReadInto(key[:])
		return key
	})
}

package blocklog

import (
	"encoding/binary"
	"slices"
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
	certifiedAt time.Time // when this producer learned of the certificate, or last sent a receipt for the first time
	// keys has the header's key, if any. A header of version 1 may have several.
	keys []header.KeyDigest
	// sentOffsets names, in ascending order, the blobs whose receipts were sent, or has 0 for a raw block. It is copied on write.
	sentOffsets []int
}

func (r receipt) isSent(offset int) bool {
	_, found := slices.BinarySearch(r.sentOffsets, offset)
	return found
}

func (r *receipt) addSentOffsets(offsets ...int) {
	added := slices.Concat(r.sentOffsets, offsets)
	slices.Sort(added)
	r.sentOffsets = slices.Compact(added)
}

func (r receipt) encode() []byte {
	content := wire.AppendVariable(r.header.Append([]byte{receiptVersion}), r.certificate)
	if content = binary.BigEndian.AppendUint64(content, uint64(r.certifiedAt.UnixMilli())); r.header.PayloadFormat == header.PayloadBlobs {
		content = wire.AppendList(content, r.sentOffsets, func(offset int, dst []byte) []byte { return binary.BigEndian.AppendUint32(dst, uint32(offset)) })
	} else {
		content = wire.AppendBool(content, r.isSent(0))
	}
	return wire.AppendChecksum(wire.AppendList(content, r.keys, func(key header.KeyDigest, dst []byte) []byte { return append(dst, key[:]...) }))
}

func decodeReceipt(content []byte) (decoded receipt, err error) {
	reader, version := wire.NewCheckedReader(content), uint8(receiptVersion)
	if len(content) > 0 && content[0] == failedDeliveryVersion {
		version = failedDeliveryVersion
	}
	reader.ExpectVersion(version)
	decoded.header, decoded.certificate = header.Read(reader), reader.ReadVariable(header.MaxJointCertificateSize)
	if decoded.certifiedAt = time.UnixMilli(int64(reader.ReadUint64())); decoded.header.PayloadFormat == header.PayloadBlobs {
		decoded.sentOffsets = wire.ReadList(reader, 4, func(reader *wire.Reader) int { return int(reader.ReadUint32()) })
	} else if reader.ReadBool() {
		decoded.sentOffsets = []int{0}
	}
	if decoded.keys = readKeys(reader); version == failedDeliveryVersion {
		wire.ReadList(reader, 8, (*wire.Reader).ReadUint64)
	}
	return decoded, reader.Finish()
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

package producer

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
)

const (
	receiptVersion = 1
	keyListVersion = 1
	maxKeyLength   = 255
	// failedDeliveryVersion is the version of an undelivered receipt with ownDeliveryTimes.
	failedDeliveryVersion = 2
)

// keyDigest is a truncated SHA-256 hash of an Idempotency-Key. It is zero for a request without one.
type keyDigest [16]byte

func (d keyDigest) isZero() bool { return d == keyDigest{} }

// quotedKeyPattern matches a String of RFC 9651, section 3.3.3, which is how the specification of Idempotency-Key writes a key.
var (
	quotedKeyPattern = regexp.MustCompile(`^"((?:[ !#-\[\]-~]|\\["\\])*)"$`)
	keyUnescaper     = strings.NewReplacer(`\"`, `"`, `\\`, `\`)
)

func hashKey(key string) keyDigest {
	hash := sha256.Sum256([]byte(key))
	return keyDigest(hash[:])
}

// parseIdempotencyKey takes a quoted key as its content, unless isStored reports the digest
// of the key with its quotes, which is what receipts of commit af5d448 hold.
func parseIdempotencyKey(fields http.Header, isStored func(keyDigest) bool) (keyDigest, error) {
	values := fields.Values("Idempotency-Key")
	if len(values) == 0 {
		return keyDigest{}, nil
	}
	key := values[0]
	if match := quotedKeyPattern.FindStringSubmatch(key); match != nil && !isStored(hashKey(key)) {
		key = keyUnescaper.Replace(match[1])
	}
	if len(values) > 1 || key == "" || len(key) > maxKeyLength {
		return keyDigest{}, fmt.Errorf("%w: expected one Idempotency-Key of 1 to %d bytes", errInvalid, maxKeyLength)
	}
	return hashKey(key), nil
}

// receipt is what the producer keeps of a block to answer a repeated submission.
type receipt struct {
	header      header.Header
	certificate header.Certificate
	certifiedAt time.Time // when this producer learned of the certificate, or first delivered the receipt
	keys        []keyDigest
	// isDelivered is set once a connected client was answered with this receipt.
	isDelivered bool
	// ownDeliveryTimes holds, in ascending order, the Unix milliseconds of the delivered records that
	// originate from this disk. Unless isDelivered is set, they are those of failed deliveries.
	ownDeliveryTimes []int64
}

func (r *receipt) addKey(key keyDigest) {
	if !key.isZero() && !slices.Contains(r.keys, key) {
		r.keys = append(r.keys, key)
	}
}

func (r *receipt) hasFailedDelivery() bool { return !r.isDelivered && len(r.ownDeliveryTimes) > 0 }

func (r *receipt) encode() []byte {
	content := r.header.Append([]byte{receiptVersion})
	content = wire.AppendVariable(content, r.certificate)
	content = binary.BigEndian.AppendUint64(content, uint64(r.certifiedAt.UnixMilli()))
	content = wire.AppendBool(content, r.isDelivered)
	content = appendKeys(content, r.keys)
	if r.hasFailedDelivery() {
		content[0] = failedDeliveryVersion
		content = wire.AppendList(content, r.ownDeliveryTimes, func(milliseconds int64, dst []byte) []byte {
			return binary.BigEndian.AppendUint64(dst, uint64(milliseconds))
		})
	}
	return wire.AppendChecksum(content)
}

func decodeReceipt(content []byte) (receipt, error) {
	reader := wire.NewCheckedReader(content)
	hasTimes := len(content) > 0 && content[0] == failedDeliveryVersion
	if hasTimes {
		reader.ExpectVersion(failedDeliveryVersion)
	} else {
		reader.ExpectVersion(receiptVersion)
	}
	decoded := receipt{
		header:      header.Read(reader),
		certificate: reader.ReadVariable(header.MaxJointCertificateSize),
		certifiedAt: time.UnixMilli(int64(reader.ReadUint64())),
		isDelivered: reader.ReadBool(),
		keys:        readKeys(reader),
	}
	if hasTimes {
		decoded.ownDeliveryTimes = wire.ReadList(reader, 8, func(reader *wire.Reader) int64 { return int64(reader.ReadUint64()) })
		if !decoded.hasFailedDelivery() {
			return receipt{}, fmt.Errorf("a receipt of version %d has no failed delivery", failedDeliveryVersion)
		}
	}
	return decoded, reader.Finish()
}

func encodeKeyList(keys []keyDigest) []byte {
	return wire.AppendChecksum(appendKeys([]byte{keyListVersion}, keys))
}

func decodeKeyList(content []byte) ([]keyDigest, error) {
	reader := wire.NewCheckedReader(content)
	reader.ExpectVersion(keyListVersion)
	keys := readKeys(reader)
	return keys, reader.Finish()
}

func appendKeys(dst []byte, keys []keyDigest) []byte {
	return wire.AppendList(dst, keys, func(key keyDigest, dst []byte) []byte { return append(dst, key[:]...) })
}

func readKeys(reader *wire.Reader) []keyDigest {
	return wire.ReadList(reader, len(keyDigest{}), func(reader *wire.Reader) (key keyDigest) {
		reader.ReadInto(key[:])
		return key
	})
}

package ledger

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

func TestStoredRecordsOfVersions2And3Decode(t *testing.T) {
	stored := header.Header{Height: 7, Commitment: square.Commitment{BlockLength: 1}}
	const version2Flags = FlagHeader | FlagCertified | FlagJointCertified | FlagRejected
	for version, fields := range map[byte][]byte{
		2: {byte(version2Flags), 0, 1, 0xa, 0, 1, 0xb},
		3: {byte(version2Flags | FlagRejectionCertified), 0, 1, 0xa, 0, 1, 0xb, 0, 1, 0xc},
	} {
		expected := append(stored.Append(nil), fields...)
		value := slices.Concat([]byte{version}, make([]byte, 8), expected)
		record, proof, err := decodeStoredRecord(binary.BigEndian.AppendUint32(value, crc32.ChecksumIEEE(value)))
		if err != nil || proof != nil || !slices.Equal(record.Append(nil), expected) {
			t.Errorf("version %d: record %+v, proof %x, error %v, expected fields %x", version, record, proof, err, fields)
		}
	}
}

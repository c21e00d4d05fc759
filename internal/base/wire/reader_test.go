package wire

import (
	"strings"
	"testing"
)

func TestReaderDecodesBigEndianFields(t *testing.T) {
	reader := NewReader([]byte{1, 0, 2, 0, 0, 0, 3, 0, 0, 0, 0, 0, 0, 0, 4})
	actual := [4]uint64{uint64(reader.ReadUint8()), uint64(reader.ReadUint16()), uint64(reader.ReadUint32()), reader.ReadUint64()}
	if err := reader.Finish(); err != nil || actual != [4]uint64{1, 2, 3, 4} {
		t.Fatalf("fields = %v, error = %v; expected [1 2 3 4]", actual, err)
	}
}

func TestReaderNamesMalformedInput(t *testing.T) {
	for expected, read := range map[string]func(*Reader){
		"exceeds input length 5":         func(r *Reader) { r.ReadUint64() },
		"4 trailing bytes":               func(r *Reader) { r.ReadUint8() },
		"count 4294967295":               func(r *Reader) { r.ReadCount(1) },
		"unsupported format version 255": func(r *Reader) { r.ExpectVersion(1) },
		"field of -1 bytes":              func(r *Reader) { r.ReadBytes(-1) },
	} {
		reader := NewReader([]byte{255, 255, 255, 255, 0})
		read(reader)
		if err := reader.Finish(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected it to contain %q", err, expected)
		}
	}
}

package blob

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"slices"
)

// EncodeJSON returns the result of json.Marshal, but writes the blobs' data once instead of copying it through growing buffers.
func (l List) EncodeJSON() []byte {
	blobs, size := l.Blobs, 0
	l.Blobs = slices.Clone(blobs)
	for position, blob := range blobs {
		l.Blobs[position].Data, size = []byte{}, size+base64.StdEncoding.EncodedLen(len(blob.Data))
	}
	envelope, _ := json.Marshal(l) // No field can fail to encode.
	parts := bytes.SplitAfter(envelope, []byte(`"data":"`))
	encoded := append(make([]byte, 0, len(envelope)+size+1), parts[0]...) // A newline fits too.
	for position, blob := range blobs {
		encoded = append(base64.StdEncoding.AppendEncode(encoded, blob.Data), parts[position+1]...)
	}
	return encoded
}

package blob

import (
	"bytes"
	"encoding/json"
	"testing"
)

func TestEncodeJSONEqualsMarshal(t *testing.T) {
	for _, blobs := range [][]Blob{nil, {}, {{40, 1, []byte{1}}, {41, 8, []byte(`"data":"`)}}} {
		list := List{Height: 7, Namespace: `"data":"`, Blobs: blobs, Proof: []byte("proof")}
		actual := list.EncodeJSON()
		if expected, err := json.Marshal(list); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("encoded %s, expected %s (error %v)", actual, expected, err)
		}
	}
}

package onion

import (
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

func (f fixture) sealUpload(hash header.Hash) Upload {
	return SealUploads(f.network, hash, []RoutedCell{{testRequest.Path, []byte("cell")}})[0]
}

func (f fixture) openMiddleUpload(upload Upload, entryIndex int) OpenedUpload {
	return OpenMiddleUploads(f.network, &roster.PrivateKey{Onion: f.privateKeys[1]}, []ReceivedUpload{{upload, entryIndex}})[0]
}

func TestUploadOpensOnlyOnItsPathAndForItsBlock(t *testing.T) {
	f, hash := newFixture(t), header.Hash{1}
	upload := f.sealUpload(hash)
	forward := f.openMiddleUpload(upload, 0)
	if forward.Err != nil || forward.ExitIndex != 2 || len(upload.Layer) != len("cell")+UploadOverhead {
		t.Fatalf("middle opened %+v from %d bytes", forward, len(upload.Layer))
	}
	inner := Upload{hash, forward.Content}
	cells := OpenExitUploads(&roster.PrivateKey{Onion: f.privateKeys[2]}, []ReceivedUpload{{inner, 1}, {inner, 0}})
	if cells[0].Err != nil || string(cells[0].Content) != "cell" || cells[1].Err == nil {
		t.Errorf("exit opened %+v, expected the cell from middle 1 and an error from middle 0", cells)
	}
	if f.openMiddleUpload(upload, 2).Err == nil || f.openMiddleUpload(Upload{header.Hash{2}, upload.Layer}, 0).Err == nil {
		t.Error("upload opened for another entry or another block")
	}
}

// Anyone can seal a layer, so the middle must validate the plaintext too.
func FuzzOpenUpload(f *testing.F) {
	keys := newFixture(f)
	for _, plaintext := range [][]byte{{}, {0}, {0, 2}, {0, 3, 1}} {
		f.Add(plaintext)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		sealed, _ := Encapsulate(keys.network, 1).sealLayer(encodeUploadBinding(middleUploadLabel, 0, header.Hash{}), data)
		isValid := len(data) >= 2 && data[0] == 0 && data[1] < 3
		if opened := keys.openMiddleUpload(Upload{Layer: sealed}, 0); (opened.Err == nil) != isValid {
			t.Errorf("plaintext %x gave %+v", data, opened)
		}
		if keys.openMiddleUpload(Upload{Layer: data}, 0).Err == nil {
			t.Errorf("unsealed layer %x was opened", data)
		}
	})
}

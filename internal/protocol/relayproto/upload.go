package relayproto

import (
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

const (
	// MaxUploadCount is the number of uploads after which a sender starts another frame.
	MaxUploadCount = 64
	// MaxUploadsFrameSize bounds a frame of uploads.
	MaxUploadsFrameSize = 4 + MaxUploadCount*onion.MaxUploadSize
)

// EncodeUploads encodes one batch.
func EncodeUploads(uploads []onion.Upload) []byte {
	size := 4
	for _, upload := range uploads {
		size += upload.Size()
	}
	return wire.AppendList(make([]byte, 0, size), uploads, onion.Upload.Append)
}

// DecodeUploads decodes one batch.
func DecodeUploads(data []byte) ([]onion.Upload, error) {
	return decodeBatch(data, onion.MinUploadSize, onion.ReadUpload)
}

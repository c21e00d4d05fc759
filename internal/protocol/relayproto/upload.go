package relayproto

import (
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

// MaxUploadsFrameSize bounds a frame of uploads.
const MaxUploadsFrameSize = 4 + MaxBatchLength*onion.MaxUploadSize

// EncodeUploads encodes one batch.
func EncodeUploads(uploads []onion.Upload) []byte {
	return wire.AppendList(nil, uploads, onion.Upload.Append)
}

// DecodeUploads decodes one batch.
func DecodeUploads(data []byte) ([]onion.Upload, error) {
	return decodeBatch(data, onion.MinUploadSize, onion.ReadUpload)
}

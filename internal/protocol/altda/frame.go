package altda

import (
	"encoding/binary"
	"errors"
	"io"
)

const (
	// maxFrameDataLength is the longest frame data that op-node accepts.
	maxFrameDataLength = 1_000_000
	// framePrefixSize covers the derivation version 0, the channel ID, the frame number and the data length.
	framePrefixSize = 1 + 16 + 2 + 4
	// frameOverhead adds the flag that follows the data.
	frameOverhead = framePrefixSize + 1
)

// ErrFrameTooLong is the error of a reader from RefuseOversizedFrame.
var ErrFrameTooLong = errors.New("op-node would drop this frame, which has over 1000000 bytes of data; " +
	"set op-batcher's --max-l1-tx-size-bytes to at most 1000000")

// RefuseOversizedFrame returns a reader of input, which has inputLength bytes. It fails after the first
// bytes if input is exactly one frame of op-batcher, and op-node would drop that frame.
func RefuseOversizedFrame(input io.Reader, inputLength int64) io.Reader {
	if inputLength <= frameOverhead+maxFrameDataLength {
		return input
	}
	return &frameReader{input: input, dataLength: inputLength - frameOverhead}
}

type frameReader struct {
	input      io.Reader
	dataLength int64
	prefix     []byte
}

func (r *frameReader) Read(buffer []byte) (int, error) {
	count, err := r.input.Read(buffer)
	r.prefix = append(r.prefix, buffer[:min(count, framePrefixSize-len(r.prefix))]...)
	if len(r.prefix) == framePrefixSize && r.prefix[0] == 0 && int64(binary.BigEndian.Uint32(r.prefix[framePrefixSize-4:])) == r.dataLength {
		return count, ErrFrameTooLong
	}
	return count, err
}

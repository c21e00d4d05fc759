package altda

import (
	"encoding/binary"
	"errors"
	"io"
)

const (
	// maxFrameDataLength is the longest frame data that op-node accepts.
	maxFrameDataLength = 1_000_000
	// framePrefixSize covers the channel ID, the frame number and the data length. A flag follows the data.
	framePrefixSize = 16 + 2 + 4
)

// ErrFrameTooLong is the error of a reader from RefuseOversizedFrame.
var ErrFrameTooLong = errors.New("op-node would drop this frame, which has over 1000000 bytes of data; " +
	"set op-batcher's --max-l1-tx-size-bytes to at most 1000000")

// RefuseOversizedFrame returns a reader of input. It fails instead of returning io.EOF if input is
// the derivation version 0 and then whole frames of op-batcher, and op-node would drop one of them.
func RefuseOversizedFrame(input io.Reader) io.Reader { return &frameReader{input: input} }

type frameReader struct {
	input                        io.Reader
	hasVersion, isUnknownVersion bool
	prefix                       []byte // of the next frame
	remainingLength              int64  // of the current frame's data and flag
	hasOversizedFrame            bool
}

func (r *frameReader) Read(buffer []byte) (int, error) {
	count, err := r.input.Read(buffer)
	r.parseFrames(buffer[:count])
	if errors.Is(err, io.EOF) && r.hasOversizedFrame && r.remainingLength == 0 && len(r.prefix) == 0 {
		err = ErrFrameTooLong
	}
	return count, err
}

func (r *frameReader) parseFrames(data []byte) {
	if !r.hasVersion && len(data) > 0 {
		r.hasVersion, r.isUnknownVersion, data = true, data[0] != 0, data[1:]
	}
	for len(data) > 0 && !r.isUnknownVersion {
		skippedLength := min(r.remainingLength, int64(len(data)))
		r.remainingLength, data = r.remainingLength-skippedLength, data[skippedLength:]
		copiedLength := min(framePrefixSize-len(r.prefix), len(data))
		r.prefix, data = append(r.prefix, data[:copiedLength]...), data[copiedLength:]
		if len(r.prefix) == framePrefixSize {
			dataLength := int64(binary.BigEndian.Uint32(r.prefix[framePrefixSize-4:]))
			r.hasOversizedFrame = r.hasOversizedFrame || dataLength > maxFrameDataLength
			r.prefix, r.remainingLength = r.prefix[:0], dataLength+1
		}
	}
}

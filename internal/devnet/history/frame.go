package history

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

const (
	// Extension ends the name of every history file.
	Extension = ".history"

	fileMagic     = "dasnet-history"
	formatVersion = 1

	// A frame header is a 3-byte payload length, a check byte over that length,
	// and the payload's CRC-32. The check byte distinguishes a corrupted length
	// from a truncated frame.
	frameHeaderSize = 8
	maxPayloadSize  = 1<<24 - 1
	// maxDecodedSize bounds the records decompressed from one file in one read.
	maxDecodedSize = 1 << 30

	deflateWindowSize = 32 << 10
	// syncMarker ends every flushed DEFLATE segment, so frames omit it.
	syncMarker = "\x00\x00\xff\xff"
	// finalBlock is an empty stored block that ends a DEFLATE stream.
	finalBlock = "\x01" + syncMarker
)

// frameEncoder splits one DEFLATE stream into checksummed frames. Sharing the
// stream lets a small frame refer to the text of earlier ones.
type frameEncoder struct {
	compressor *flate.Writer
	compressed bytes.Buffer
}

// encodeFrame returns the next frame, which holds records.
func (e *frameEncoder) encodeFrame(records []byte) ([]byte, error) {
	if e.compressor == nil {
		compressor, err := flate.NewWriter(&e.compressed, flate.BestCompression)
		if err != nil {
			return nil, err
		}
		e.compressor = compressor
	}
	e.compressed.Reset()
	_, err := e.compressor.Write(records)
	if err = errors.Join(err, e.compressor.Flush()); err != nil {
		return nil, err
	}
	payload := bytes.TrimSuffix(e.compressed.Bytes(), []byte(syncMarker))
	if len(payload) > maxPayloadSize {
		return nil, fmt.Errorf("frame payload of %d bytes exceeds %d", len(payload), maxPayloadSize)
	}
	frame := binary.BigEndian.AppendUint32(nil, uint32(len(payload))<<8)
	frame[3] = computeLengthCheck(frame)
	frame = binary.BigEndian.AppendUint32(frame, crc32.ChecksumIEEE(payload))
	return append(frame, payload...), nil
}

func computeLengthCheck(frame []byte) byte { return ^(frame[0] ^ frame[1] ^ frame[2]) }

// fileDecoder decodes a history file incrementally.
type fileDecoder struct {
	offset int64  // file offset of the first byte not yet consumed
	window []byte // the last deflateWindowSize decompressed bytes
}

// decode returns the events of the whole frames in data, the content of the
// file from d.offset on. It leaves a torn tail unconsumed.
func (d *fileDecoder) decode(data []byte) ([]Event, error) {
	if d.offset == 0 {
		if len(bytes.TrimRight(data, "\x00")) <= len(fileMagic) {
			return nil, nil
		}
		if !bytes.HasPrefix(data, []byte(fileMagic)) {
			return nil, fmt.Errorf("file does not start with %q", fileMagic)
		}
		if version := data[len(fileMagic)]; version != formatVersion {
			return nil, fmt.Errorf("unsupported history version %d, expected %d", version, formatVersion)
		}
		d.offset = int64(len(fileMagic) + 1)
		data = data[d.offset:]
	}
	var stream []byte
	for {
		payload, err := splitFrame(data)
		if err != nil {
			return nil, fmt.Errorf("frame at offset %d: %w", d.offset, err)
		}
		if payload == nil {
			return d.decodeStream(stream)
		}
		stream = append(append(stream, payload...), syncMarker...)
		data = data[frameHeaderSize+len(payload):]
		d.offset += int64(frameHeaderSize + len(payload))
	}
}

// splitFrame returns the payload of the first frame, or nil if data is a torn
// tail: a prefix of a frame, followed by zeros at most.
func splitFrame(data []byte) ([]byte, error) {
	frameSize := frameHeaderSize
	if len(data) >= frameHeaderSize && data[3] == computeLengthCheck(data) {
		frameSize += int(binary.BigEndian.Uint32(data) >> 8)
		if len(data) >= frameSize && crc32.ChecksumIEEE(data[frameHeaderSize:frameSize]) == binary.BigEndian.Uint32(data[4:]) {
			return data[frameHeaderSize:frameSize], nil
		}
	}
	if len(bytes.TrimRight(data, "\x00")) < frameSize {
		return nil, nil
	}
	return nil, errors.New("checksum mismatch")
}

func (d *fileDecoder) decodeStream(stream []byte) ([]Event, error) {
	if len(stream) == 0 {
		return nil, nil
	}
	decompressor := flate.NewReaderDict(bytes.NewReader(append(stream, finalBlock...)), d.window)
	records, err := io.ReadAll(io.LimitReader(decompressor, maxDecodedSize+1))
	if err != nil {
		return nil, fmt.Errorf("decompress: %w", err)
	}
	if len(records) > maxDecodedSize {
		return nil, fmt.Errorf("decompressed records exceed %d bytes", maxDecodedSize)
	}
	d.window = append(d.window, records[max(0, len(records)-deflateWindowSize):]...)
	d.window = d.window[max(0, len(d.window)-deflateWindowSize):]
	return decodeRecords(records)
}

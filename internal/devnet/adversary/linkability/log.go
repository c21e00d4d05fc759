package linkability

import (
	"context"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// kindReadLog requests a chunk of a log. The request holds logVersion, a
	// 4-byte file index and an 8-byte offset. The reply holds the 4-byte number of
	// files and the chunk, which is empty at the end of the file.
	kindReadLog     transport.Kind = 250
	logVersion                     = 6
	readRequestSize                = 1 + 4 + 8
	maxChunkSize                   = 1 << 20

	// flushInterval bounds the observations that a kill loses.
	flushInterval = 100 * time.Millisecond
	chunkTimeout  = time.Minute
)

// observationLog is a directory with one file for each process of a relay. A
// file is a gob stream of []observation. It is safe for concurrent use.
type observationLog struct {
	directory string
	fileIndex uint32

	queueMutex sync.Mutex
	queue      []queuedObservation

	fileMutex sync.Mutex
	file      *os.File
	encoder   *gob.Encoder
}

type queuedObservation struct {
	Observation
	listItems func() []Item
}

func openLog(directory string) (*observationLog, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	earlierFiles, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	log := &observationLog{directory: directory, fileIndex: uint32(len(earlierFiles))}
	log.file, err = os.Create(log.getPath(log.fileIndex))
	log.encoder = gob.NewEncoder(log.file)
	return log, err
}

func (l *observationLog) getPath(fileIndex uint32) string {
	return filepath.Join(l.directory, fmt.Sprintf("%d.v%d.gob", fileIndex, logVersion))
}

// add timestamps and queues observed. listItems, unless nil, provides its items
// at the next flush, in order, so that decryption does not delay the relay.
func (l *observationLog) add(observed Observation, listItems func() []Item) {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	observed.Time = history.Now()
	l.queue = append(l.queue, queuedObservation{observed, listItems})
}

func (l *observationLog) flush() error {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	l.queueMutex.Lock()
	queue := l.queue
	l.queue = nil
	l.queueMutex.Unlock()
	if len(queue) == 0 {
		return nil
	}
	batch := make([]Observation, len(queue))
	for index, queued := range queue {
		if batch[index] = queued.Observation; queued.listItems != nil {
			batch[index].Items = queued.listItems()
		}
	}
	return l.encoder.Encode(batch)
}

// run flushes periodically until ctx ends, and then closes the file.
func (l *observationLog) run(ctx context.Context) (err error) {
	for err == nil && timing.Sleep(ctx, flushInterval) {
		err = l.flush()
	}
	return errors.Join(err, l.flush(), l.file.Close())
}

func (l *observationLog) handleRead(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
	request := wire.NewReader(payload)
	request.ExpectVersion(logVersion)
	fileIndex, offset := request.ReadUint32(), request.ReadUint64()
	if err := request.Finish(); err != nil {
		return nil, err
	}
	if offset == 0 {
		if err := l.flush(); err != nil {
			return nil, err
		}
	}
	file, err := os.Open(l.getPath(fileIndex))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	chunk, err := io.ReadAll(io.NewSectionReader(file, int64(offset), maxChunkSize))
	return append(binary.BigEndian.AppendUint32(nil, l.fileIndex+1), chunk...), err
}

// remoteFile reads one file of a relay's log.
type remoteFile struct {
	request   func(payload []byte) ([]byte, error)
	fileIndex uint32
	fileCount uint32 // Set by the first Read.
	offset    uint64
	chunk     []byte
}

func (f *remoteFile) Read(buffer []byte) (int, error) {
	if len(f.chunk) == 0 {
		payload := binary.BigEndian.AppendUint32([]byte{logVersion}, f.fileIndex)
		reply, err := f.request(binary.BigEndian.AppendUint64(payload, f.offset))
		reader := wire.NewReader(reply)
		reader.Fail(err)
		if f.fileCount, f.chunk = reader.ReadUint32(), reader.ReadRemaining(); reader.Err() != nil {
			// Not wrapped: the end of a link must not pass for the end of the file.
			return 0, fmt.Errorf("read at offset %d: %s", f.offset, reader.Err().Error())
		}
		if len(f.chunk) == 0 {
			return 0, io.EOF
		}
	}
	size := copy(buffer, f.chunk)
	f.chunk, f.offset = f.chunk[size:], f.offset+uint64(size)
	return size, nil
}

// downloadLog calls visit for every observation of a relay, in order. It ignores
// the incomplete last batch that a killed process may leave.
func downloadLog(ctx context.Context, requester transport.Requester, relayIndex int, visit func(Observation)) error {
	relayID := roster.NodeID{Role: roster.RoleRelay, Index: relayIndex}
	request := func(payload []byte) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, chunkTimeout)
		defer cancel()
		return requester.Request(ctx, relayID, kindReadLog, payload, 4+maxChunkSize)
	}
	for fileIndex, fileCount := uint32(0), uint32(1); fileIndex < fileCount; fileIndex++ {
		file := &remoteFile{request: request, fileIndex: fileIndex}
		if err := decodeObservations(file, visit); !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			return fmt.Errorf("download log file %d of %v: %w", fileIndex, relayID, err)
		}
		fileCount = file.fileCount
	}
	return nil
}

func decodeObservations(file io.Reader, visit func(Observation)) error {
	for decoder := gob.NewDecoder(file); ; {
		var batch []Observation
		if err := decoder.Decode(&batch); err != nil {
			return err
		}
		for _, observed := range batch {
			visit(observed)
		}
	}
}

package history

import (
	"cmp"
	"fmt"
	"net/url"
	"os"
	"slices"
	"sync"
	"time"
)

// DefaultFlushInterval keeps the histories of a thousand hosts compact.
const DefaultFlushInterval = time.Second

// Options configures a Writer.
type Options struct {
	// Host names the clock: all processes of one machine use the same name.
	// The default is "local".
	Host string
	// Process names the recording process, such as "swarm-3".
	Process string
	// FlushInterval bounds how long verdicts and samples are buffered, and so
	// what a kill can lose. The default is DefaultFlushInterval.
	FlushInterval time.Duration
}

// Writer appends events to a file of its own. It is safe for concurrent use.
// The first error stops the recording, and Flush and Close return it.
type Writer struct {
	stop      chan struct{}
	stopped   chan struct{}
	closeOnce sync.Once

	// bufferMutex is never held during I/O, so RecordVerdict does not delay a
	// light node. It is acquired after fileMutex.
	bufferMutex sync.Mutex
	buffer      pendingEvents

	fileMutex sync.Mutex
	file      *os.File
	encoder   frameEncoder
	err       error
}

// pendingEvents is the content of the next frame.
type pendingEvents struct {
	records  []byte
	keys     []verdictKey // keys of verdicts, in order of first use
	verdicts map[verdictKey][]verdictEntry
	err      error
}

// NewWriter creates directory if needed, and a new file in it. A restarted
// process never appends to the file of its predecessor.
func NewWriter(directory string, options Options) (*Writer, error) {
	host := cmp.Or(options.Host, "local")
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, fmt.Errorf("create history directory: %w", err)
	}
	file, err := os.CreateTemp(directory, url.QueryEscape(host+"-"+options.Process)+"-*"+Extension)
	if err != nil {
		return nil, fmt.Errorf("create history file: %w", err)
	}
	w := &Writer{file: file, stop: make(chan struct{}), stopped: make(chan struct{})}
	_, w.err = file.Write(append([]byte(fileMagic), formatVersion))
	w.Record(fileStart{Host: host, Process: options.Process})
	if w.err != nil {
		file.Close()
		return nil, fmt.Errorf("start history file: %w", w.err)
	}
	go w.flushPeriodically(cmp.Or(max(options.FlushInterval, 0), DefaultFlushInterval))
	return w, nil
}

// Record appends event. Samples and clock probes wait for the next flush; every
// other event has reached the operating system when Record returns.
func (w *Writer) Record(event Event) {
	now := Now()
	w.bufferMutex.Lock()
	records, err := appendJSONRecord(w.buffer.records, event, now)
	w.buffer.records, w.buffer.err = records, cmp.Or(w.buffer.err, err)
	w.bufferMutex.Unlock()
	switch event.(type) {
	case ResourceSample, StageSample, LightBytes, ClockProbe, Hop, PeerWriteSample, MachineSample, TrafficSeries, UsageSeries, EventSeries:
	default:
		_ = w.Flush() // Close returns the error.
	}
}

// RecordVerdict buffers a verdict change and performs no I/O. The reason is
// truncated to 255 bytes.
func (w *Writer) RecordVerdict(verdict Verdict) {
	if verdict.Time == 0 {
		verdict.Time = Now()
	}
	key := verdictKey{verdict.Height, verdict.Header, verdict.Status, verdict.Reason[:min(len(verdict.Reason), maxReasonLength)]}
	w.bufferMutex.Lock()
	defer w.bufferMutex.Unlock()
	if w.buffer.verdicts == nil {
		w.buffer.verdicts = make(map[verdictKey][]verdictEntry)
	}
	entries, found := w.buffer.verdicts[key]
	if !found {
		w.buffer.keys = append(w.buffer.keys, key)
	}
	w.buffer.verdicts[key] = append(entries, verdictEntry{verdict.Light, uint64(verdict.Time+999) / 1000})
}

// Flush writes the buffered events as one frame.
func (w *Writer) Flush() error {
	w.fileMutex.Lock()
	defer w.fileMutex.Unlock()
	w.bufferMutex.Lock()
	pending := w.buffer
	w.buffer = pendingEvents{}
	w.bufferMutex.Unlock()

	records := pending.records
	for _, key := range pending.keys {
		for entries := range slices.Chunk(pending.verdicts[key], maxBatchCount) {
			records = appendVerdictRecord(records, key, entries)
		}
	}
	if w.err = cmp.Or(w.err, pending.err); w.err != nil || len(records) == 0 {
		return w.err
	}
	var frame []byte
	if frame, w.err = w.encoder.encodeFrame(records); w.err == nil {
		_, w.err = w.file.Write(frame)
	}
	return w.err
}

func (w *Writer) flushPeriodically(interval time.Duration) {
	defer close(w.stopped)
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-w.stop:
			return
		case <-ticker.C:
			_ = w.Flush() // Close returns the error.
		}
	}
}

// Close marks the file as complete and syncs it. It may be called repeatedly.
func (w *Writer) Close() error {
	var err error
	w.closeOnce.Do(func() {
		close(w.stop)
		<-w.stopped
		_ = w.Flush() // The error persists in w.err.
		w.Record(fileEnd{})
		w.fileMutex.Lock()
		defer w.fileMutex.Unlock()
		if err = cmp.Or(w.err, w.file.Sync(), w.file.Close()); err != nil {
			err = fmt.Errorf("write history %s: %w", w.file.Name(), err)
		}
	})
	return err
}

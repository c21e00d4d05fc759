// Package progress shows the state of a long command on one terminal line.
package progress

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/dustin/go-humanize"
)

// Line is a status line that is overwritten in place. It is safe for concurrent use.
type Line struct {
	mutex  sync.Mutex
	output io.Writer // nil if disabled
	text   string
}

// NewLine returns a Line that writes to output only if that is a terminal.
func NewLine(output io.Writer) *Line {
	if file, isFile := output.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
			return &Line{output: output}
		}
	}
	return &Line{}
}

// SetText replaces the line's text.
func (l *Line) SetText(format string, arguments ...any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if text := fmt.Sprintf(format, arguments...); l.output != nil && text != l.text {
		_, _ = fmt.Fprintf(l.output, "\r%-*s", len(l.text), text)
		l.text = text
	}
}

// Clear erases the line and disables further updates.
func (l *Line) Clear() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.output != nil && l.text != "" {
		_, _ = fmt.Fprintf(l.output, "\r%*s\r", len(l.text), "")
	}
	l.output = nil
}

// TrackUpload returns a reader of source that shows the bytes read so far, and
// also finalText once source has ended.
func (l *Line) TrackUpload(source io.Reader, finalText string) io.Reader {
	return &uploadReader{line: l, source: source, finalText: finalText}
}

type uploadReader struct {
	line      *Line
	source    io.Reader
	finalText string
	byteCount uint64
}

func (r *uploadReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.byteCount += uint64(count)
	text := "sent " + humanize.IBytes(r.byteCount)
	if errors.Is(err, io.EOF) {
		text += ", " + r.finalText
	}
	r.line.SetText("%s", text)
	return count, err
}

package service

import (
	"fmt"
	"io"
	"log"
	"log/slog"
	"regexp"
	"strings"
)

// NewLogger returns a logger that writes one JSON object per line to output.
// levelName is debug, info, warn or error.
func NewLogger(output io.Writer, levelName string) (*slog.Logger, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(levelName)) != nil {
		return nil, fmt.Errorf("unknown log level %q, expected debug, info, warn or error", levelName)
	}
	return slog.New(slog.NewJSONHandler(output, &slog.HandlerOptions{Level: level})), nil
}

// NewHTTPErrorLog returns an http.Server.ErrorLog that writes to logger with
// all socket addresses removed. net/http puts the client's address in its
// messages, and logs must never identify a light node.
func NewHTTPErrorLog(logger *slog.Logger) *log.Logger {
	return log.New(redactingWriter{logger: logger}, "", 0)
}

var socketAddressPattern = regexp.MustCompile(`(\d{1,3}(\.\d{1,3}){3}|\[[0-9A-Fa-f:.]+(%[^\]]+)?\]):\d+`)

type redactingWriter struct{ logger *slog.Logger }

func (w redactingWriter) Write(line []byte) (int, error) {
	text := socketAddressPattern.ReplaceAllString(strings.TrimSpace(string(line)), "[redacted]")
	if strings.Contains(text, "TLS handshake error") {
		// Any client can cause these at will.
		w.logger.Debug("HTTP server error", "error", text)
	} else {
		w.logger.Warn("HTTP server error", "error", text)
	}
	return len(line), nil
}

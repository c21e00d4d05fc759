//go:build !linux

package service

import (
	"context"
	"syscall"
)

// limitRetransmissions leaves the limit to the operating system.
func limitRetransmissions(_, _ string, _ syscall.RawConn) error { return nil }

// delayFirstAcknowledgement leaves acknowledgements to the operating system.
func delayFirstAcknowledgement(syscall.Conn) {}

// LimitUnsentBytes leaves the limit to the operating system.
func LimitUnsentBytes(context.Context) {}

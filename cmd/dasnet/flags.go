package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/base/tomlfile"
)

// registerDurationFlag adds a flag that reads durations as the files do. Its default is *value.
func registerDurationFlag(command *cobra.Command, value *time.Duration, name, usage string) {
	command.Flags().Var((*tomlfile.Duration)(value), name, usage)
}

// applyTimeoutFlag limits ctx to the value of --timeout, unless that is 0.
func applyTimeoutFlag(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no reply within --timeout %s", timeout))
}

package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

// interruptTimeout is how long a client command may take to return by itself after a signal.
const interruptTimeout = 2 * time.Second

// makeInterruptible ends command after a signal even if it is blocked on a pipe or terminal, which no context cancels.
func makeInterruptible(command *cobra.Command) *cobra.Command {
	runCommand := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx, result := command.Context(), make(chan error, 1)
		go func() { result <- runCommand(command, arguments) }()
		select {
		case err := <-result:
			return err
		case <-ctx.Done():
		}
		select {
		case err := <-result:
			return err
		case <-time.After(interruptTimeout):
			return fmt.Errorf("interrupted while blocked on input or output: %w", ctx.Err())
		}
	}
	return command
}

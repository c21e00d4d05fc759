// Command dasnet runs the nodes, clients and local test network of dasnet.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/base/buildinfo"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "dasnet:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "dasnet",
		Short:         "A data availability network with anonymous sampling",
		Version:       buildinfo.GetVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	// Nodes.
	root.AddCommand(newProducerCommand(), newStorageCommand(), newRelayCommand(), newLightCommand())

	// Clients.
	root.AddCommand(makeInterruptible(newSubmitCommand()), makeInterruptible(newGetCommand()), makeInterruptible(newVerifyCommand()))
	root.AddCommand(newBlobCommand(), newGatewayCommand(), newArchiveCommand())

	// Operator tools.
	root.AddCommand(newKeygenCommand(), newNetworkCommand(), newStatusCommand(), newAuditCommand(), newVersionCommand())

	// Test network.
	root.AddCommand(newDevnetCommand(), newSwarmCommand(), newCheckCommand())

	return root
}

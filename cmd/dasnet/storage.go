package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/base/tomlfile"
	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
)

func newStorageCommand() *cobra.Command {
	repairRate, scrubRate := tomlfile.Size(storage.DefaultRepairRate), tomlfile.Size(0)
	command := newServerCommand(roster.RoleStorage, "Run a storage node, which verifies, stores and certifies blocks", service.OpenHost,
		func(ctx context.Context, host *service.Host) error {
			return storage.RunHost(ctx, host, storage.Options{RepairRate: int(repairRate), ScrubRate: int(scrubRate)})
		})
	command.Flags().Var(&repairRate, "repair-rate", "`SIZE` of missing shards to fetch per second")
	command.Flags().Var(&scrubRate, "scrub-rate", "`SIZE` of stored shards to verify per second; 0 means 512KiB for each custody shard, or enough for a pass in 48 hours")
	return command
}

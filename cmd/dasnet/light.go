package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/base/tomlfile"
	"github.com/baltra/dasnet/internal/node/lightapi"
	"github.com/baltra/dasnet/light"
)

func newLightCommand() *cobra.Command {
	var flags nodeFlags
	var isOnDemand, shouldSkipBacklog bool
	var gatewayURL string
	var checkedAt time.Time
	var monthlyBudget tomlfile.Size
	retention, trustPeriod := light.DefaultRetention, light.DefaultTrustPeriod
	command := &cobra.Command{
		Use:   "light --network FILE --data-dir DIR",
		Short: "Run a light node, which samples blocks and serves its verdicts over HTTP",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := flags.loadConfig()
			if err != nil {
				return err
			}
			return lightapi.Run(command.Context(), lightapi.Config{
				Network: config.Network, DataDirectory: config.DataDirectory, HTTPAddress: config.HTTPAddress, GatewayURL: gatewayURL,
				Retention: retention, OnDemand: isOnDemand, SkipBacklog: shouldSkipBacklog, Logger: config.Logger,
				TrustPeriod: trustPeriod, NetworkCheckedAt: checkedAt, MonthlyBudget: int64(monthlyBudget),
			})
		},
	}
	flags.register(command)
	registerDurationFlag(command, &retention, "retention", "how long verdicts and retained cells are kept, at most the network's retention")
	registerDurationFlag(command, &trustPeriod, "trust-period", "how long the node may be offline before it needs a current network file")
	command.Flags().TimeVar(&checkedAt, "network-checked-at", time.Time{}, []string{time.DateOnly, time.RFC3339},
		"the `date`, as YYYY-MM-DD, on which the network file was known to be current (default: when the data directory first saw it)")
	command.Flags().BoolVar(&isOnDemand, "on-demand", false,
		"sample only the blocks requested with POST /v1/verdicts/{height}")
	command.Flags().Var(&monthlyBudget, "monthly-budget", "`SIZE` of the traffic in 30 days, such as 1GB; the node follows blocks in sessions that fit it")
	command.Flags().Lookup("monthly-budget").DefValue = "no limit"
	command.Flags().BoolVar(&shouldSkipBacklog, "skip-backlog", false,
		"start at the newest block, and leave the missed ones unknown")
	command.Flags().StringVar(&gatewayURL, "gateway", "", "`URL` of a gateway for POST /v1/ranges and /v1/commitments, whose reads are not anonymous")
	return command
}

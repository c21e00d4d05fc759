package main

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/runner"
)

func newPlanCommand() *cobra.Command {
	var flags requestFlags
	var hostsPath, directory string
	command := &cobra.Command{
		Use:   "plan --hosts FILE --output DIR",
		Short: "Assign the nodes of a devnet to several machines",
		Long: `Assign the nodes of a devnet to several machines. A role's nodes are spread evenly over its hosts:

  base_port = 12000  # each address uses consecutive ports from here
  host = [
    { name = "a", address = "10.0.0.1", roles = ["producer", "storage"] },
    { name = "b{1..9}", max_open_files = 65536 },
  ]

A host's address defaults to its name, max_open_files to this machine's limit, and roles to all but "follower".
The first "reader" host runs the reads, or else the producer's host. Each host serves /v1/clock, /v1/start,
/v1/blocks and /v1/connections on its first port, read-only and without authentication.`,
		Example: "  dasnet devnet plan --hosts hosts.toml --scenario storage-crash --output plan",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			created, err := flags.getRequest(command).CreatePlan(directory, hostsPath)
			if err != nil {
				return err
			}
			created.WriteRateLimitNotice(command.OutOrStdout())
			duration := fmt.Sprintf("at least %v", created.Timeline.End+created.Timeline.Settle)
			if created.UntilSignal {
				duration = "until a signal"
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "wrote a plan for %d hosts to %s: producer on %s, readers on %s; the run lasts %s\n",
				len(created.Hosts), directory, created.ProducerHost, created.ReaderHost, duration)
			return err
		},
	}
	flags.register(command)
	command.Flags().StringVar(&hostsPath, "hosts", "", "`FILE` that lists the machines and their roles (required)")
	command.Flags().StringVar(&directory, "output", "", "`DIR` for the plan, the network file and the keys (required)")
	requireDevnetFlags(command, "hosts", "output")
	return command
}

func newHostCommand() *cobra.Command {
	var config runner.Config
	var planDirectory, startText string
	command := &cobra.Command{
		Use:   "run --plan DIR --host NAME --start TIME --data-dir DIR",
		Short: "Run this machine's share of a plan",
		Long: `Start this machine's nodes and follow the plan's timeline from the start time,
which must be the same on every machine and leave time for start-up. After a
crash or a power loss, the same command continues the run. Afterwards, copy all
history directories into one directory and pass it to "dasnet check".`,
		Example: "  dasnet devnet run --plan plan --host storage7 --start 2030-01-01T12:00:00Z --data-dir run",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.Start.Time, err = parseStartTime(startText); err != nil {
				return err
			}
			if config.Plan, err = plan.Load(planDirectory); err != nil {
				return err
			}
			if config.DataDirectory, err = filepath.Abs(config.DataDirectory); err != nil {
				return err
			}
			if config.HistoryDirectory, err = filepath.Abs(cmp.Or(config.HistoryDirectory, filepath.Join(config.DataDirectory, history.DirectoryName))); err != nil {
				return err
			}
			config.Output = command.OutOrStdout()
			return runner.RunHost(command.Context(), config)
		},
	}
	registerPlanFlag(command, &planDirectory)
	command.Flags().StringVar(&config.HostName, "host", "", "this machine's `NAME` in the hosts file (required)")
	command.Flags().StringVar(&startText, "start", "", "`TIME` at which the timeline starts, in RFC 3339 or Unix seconds (required)")
	command.Flags().StringVar(&config.DataDirectory, "data-dir", "", "`DIR` for the nodes' data and logs (required)")
	command.Flags().StringVar(&config.HistoryDirectory, "history-dir", "", "`DIR` for this machine's history (default: history in the data directory)")
	requireDevnetFlags(command, "host", "start", "data-dir")
	return command
}

func parseStartTime(text string) (time.Time, error) {
	if seconds, err := strconv.ParseUint(text, 10, 33); err == nil {
		return time.Unix(int64(seconds), 0), nil
	}
	start, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return start, fmt.Errorf("invalid start time %q, expected Unix seconds or a time such as 2030-01-01T12:00:00Z", text)
	}
	return start, nil
}

func registerPlanFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "plan", "", "`DIR` that holds the devnet's plan (required)")
	requireDevnetFlags(command, "plan")
}

func requireDevnetFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

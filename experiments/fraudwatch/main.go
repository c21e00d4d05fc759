//go:build linux

// Command fraudwatch measures what two designs for fraud notification cost one relay: standing
// light links to 12 relays, or one link with beacons and stateless probes.
//
// It plays the relay's share of the light nodes, and starts a copy of itself as the relay. It counts
// every packet on the loopback interface, so run it in a network namespace of its own.
// journal/standing-connections.md has the command and the results.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"os"
	"text/tabwriter"
	"time"
)

// relayVariable is the environment variable that selects the relay role. Its value is the design's name.
const relayVariable = "FRAUDWATCH_RELAY"

type config struct {
	designName string
	// linkCount is the number of light nodes that depend on the relay: a twelfth of them subscribe to it.
	linkCount int
	// duration is the length of the steady phase, and the time over which idle links are replaced.
	duration time.Duration
}

func main() {
	if err := runRole(context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, "fraudwatch:", err)
		os.Exit(1)
	}
}

func runRole(ctx context.Context) error {
	if designName := os.Getenv(relayVariable); designName != "" {
		return runRelay(ctx, designs[designName])
	}
	var c config
	flag.StringVar(&c.designName, "design", "standing", "one of "+listDesignNames())
	flag.IntVar(&c.linkCount, "links", 9375, "light nodes that watch or probe the relay")
	flag.DurationVar(&c.duration, "duration", 20*time.Second, "length of the steady and replacement phases")
	flag.Parse()
	results, err := runExperiment(ctx, c)
	if err != nil {
		return err
	}
	return printResults(os.Stdout, results)
}

func printResults(output io.Writer, results []phaseResult) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "phase\twall_ms\tcpu_ms\tpackets\ttraffic_kib\tresident_mib\tlinks\thandshakes\tsent_messages")
	for _, r := range results {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\n",
			r.name, r.wallTime.Milliseconds(), r.CPUTime.Milliseconds(), r.PacketCount, r.TrafficSize>>10,
			r.ResidentSize>>20, r.LinkCount, r.HandshakeCount, r.SentCount)
	}
	return table.Flush()
}

// Command circuits measures the cost and the linkability of one circuit design:
// a subscription span of 1 to 32 heights, over a path of 2 or 3 relays.
//
// Every request and reply is encrypted and decrypted with internal/protocol/onion, and the
// devnet's guesser attacks the relays' logs. Only the clock is simulated.
// journal/span-and-path-length.md has the results.
package main

import (
	"flag"
	"fmt"
	"io"
	"os"
	"text/tabwriter"
)

// config describes a design and its workload.
type config struct {
	spanLength, pathLength             int
	relayCount, lightCount, blockCount int
	// churnCount is the number of light nodes that are replaced during the run.
	churnCount int
	seed       uint64
}

func main() {
	var c config
	flag.IntVar(&c.spanLength, "span", 32, "heights per circuit, 1 to 32")
	flag.IntVar(&c.pathLength, "path", 3, "relays per circuit, 2 or 3")
	flag.IntVar(&c.relayCount, "relays", 20, "number of relays")
	flag.IntVar(&c.lightCount, "light", 500, "number of light nodes")
	flag.IntVar(&c.blockCount, "blocks", 32, "number of blocks")
	flag.IntVar(&c.churnCount, "churn", 50, "number of light nodes that are replaced during the run")
	flag.Uint64Var(&c.seed, "seed", 1, "seed of paths, delays and trials")
	flag.Parse()
	if err := runExperiment(c, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "circuits:", err)
		os.Exit(1)
	}
}

func (c config) validate() error {
	if c.spanLength < 1 || c.spanLength > 32 || c.pathLength < 2 || c.pathLength > 3 {
		return fmt.Errorf("span %d and path %d: expected span in [1, 32] and path in [2, 3]", c.spanLength, c.pathLength)
	}
	if c.lightCount < 2 || c.blockCount < 1 || c.churnCount < 0 || c.churnCount > c.lightCount {
		return fmt.Errorf("light %d, blocks %d and churn %d: expected light >= 2, blocks >= 1 and churn in [0, light]", c.lightCount, c.blockCount, c.churnCount)
	}
	return nil
}

func runExperiment(c config, output io.Writer) error {
	simulated, err := simulateNetwork(c)
	if err != nil {
		return err
	}
	results, err := simulated.measureLinkability()
	if err != nil {
		return err
	}
	table, nodeBlockCount := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0), int64(c.lightCount*c.blockCount)
	fmt.Fprintf(table, "span %d, path %d, per light node and block: light node %d us, relays %d us, requests %d B, replies between relays %d B\n\n",
		c.spanLength, c.pathLength,
		simulated.lightNanoseconds.Load()/1000/nodeBlockCount, simulated.relayNanoseconds.Load()/1000/nodeBlockCount,
		simulated.requestBytes.Load()/nodeBlockCount, simulated.replyBytes.Load()/nodeBlockCount)
	fmt.Fprintln(table, "COALITION\tQUESTION\tTRIALS\tCHANCE\tSUCCESS")
	for _, result := range results {
		fmt.Fprintf(table, "%s\t%s\t%d\t%.4g%%\t%.4g%%\n", result.Coalition, result.Question, result.Trials,
			100*result.Chance, 100*float64(result.Successes)/float64(result.Trials))
	}
	return table.Flush()
}

package runner

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/node/relay"
)

// chooseMaxClientCount returns the --max-clients of the relays on this host of coreCount cores, or 0 for their
// default. It raises a default that a failover would exceed, and prints that, unless the scenario expects refusals.
func (r *runner) chooseMaxClientCount(coreCount int) int {
	hasRelay := slices.ContainsFunc(r.host.Servers, func(server plan.Server) bool { return server.Role == scenario.RoleRelay })
	if !hasRelay || r.timeline.MaxClientCount > 0 || slices.Contains(r.timeline.Require, history.CheckAdmission) {
		return r.timeline.MaxClientCount
	}
	requiredCount := estimateFailoverClientCount(r.timeline.Network)
	defaultCount := relay.DefaultClientsPerCore * r.getProcessorCount(history.RoleRelay, coreCount)
	if requiredCount <= defaultCount {
		return 0
	}
	r.console.Printf("relays run with --max-clients %d: their default of %d would refuse light nodes after a third of the relays fail",
		requiredCount, defaultCount)
	return requiredCount
}

// estimateFailoverClientCount bounds a relay's subscribers while a third of the relays are down.
// Nodes choose their entries at random, so it adds four standard deviations to the mean.
func estimateFailoverClientCount(network scenario.Network) int {
	mean := float64(network.LightCount) / float64(network.RelayCount*2/3)
	return int(math.Ceil(mean + 4*math.Sqrt(mean)))
}

// getProcessorCount returns the GOMAXPROCS of this host's processes of role, which the user may have set.
func (r *runner) getProcessorCount(role string, coreCount int) int {
	for _, entry := range slices.Backward(r.Plan.Environment[role]) {
		if count, err := strconv.Atoi(strings.TrimPrefix(entry, "GOMAXPROCS=")); err == nil && count > 0 {
			return count
		}
	}
	return computeProcessorCount(r.host, role, coreCount)
}

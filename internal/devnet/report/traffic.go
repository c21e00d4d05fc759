package report

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/baltra/dasnet/internal/base/traffic"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/server/service"
)

// Traffic is the mean of one running server per block, as the server counts it: without handshakes and TCP acknowledgements.
type Traffic struct {
	SentPackets     float64 `json:"sent_packets"`
	ReceivedPackets float64 `json:"received_packets"`
	SentBytes       float64 `json:"sent_bytes"`
	ReceivedBytes   float64 `json:"received_bytes"`
	// Counters has names such as "light/received/Poll" and "servers/sent/packets".
	Counters map[string]float64 `json:"counters"`
}

// ServerTraffic holds the counters of one server for each second since the first block.
type ServerTraffic struct {
	history.Node
	BySecond map[string][]int64 `json:"by_second"`
}

// trafficCounters holds each server's counters under the names of the report.
type trafficCounters map[history.Node]counterSet

func newTrafficCounters(events []history.TrafficSeries) trafficCounters {
	counters := trafficCounters{}
	for _, event := range events {
		named := history.Samples{IntervalsMS: event.IntervalsMS, Increases: map[string][]int64{}}
		for name, increases := range event.Increases {
			named.Increases[nameKind(name)] = increases
		}
		getCounterSet(counters, event.Node).addSamples(event.Time, named)
	}
	return counters
}

// nameKind replaces the number at the end of a counter's name, if that kind is known.
func nameKind(counterName string) string {
	prefixLength := strings.LastIndexByte(counterName, '/') + 1
	kind, err := strconv.ParseUint(counterName[prefixLength:], 10, 8)
	if err != nil {
		return counterName
	}
	name := serverKindNames[uint8(kind)]
	if strings.HasPrefix(counterName, service.LinkLight+"/") {
		name = lightproto.GetTypeName(uint8(kind))
	}
	return counterName[:prefixLength] + cmp.Or(name, counterName[prefixLength:])
}

func isPacketCounter(name string) bool { return strings.HasSuffix(name, "/"+traffic.NamePackets) }
func isByteCounter(name string) bool   { return strings.HasSuffix(name, "/"+traffic.NameBytes) }

// measureTraffic returns, by role, the traffic of blockCount blocks during period.
func (t trafficCounters) measureTraffic(period window, blockCount int) map[string]Traffic {
	totals, maxCoverages := map[string]map[string]float64{}, map[string]float64{}
	for node, counters := range t {
		if totals[node.Role] == nil {
			totals[node.Role] = map[string]float64{}
		}
		maxCoverages[node.Role] = max(maxCoverages[node.Role], counters.sumIncreases(counterCoverage, period))
		for name := range counters {
			totals[node.Role][name] += counters.sumIncreases(name, period)
		}
	}
	byRole := map[string]Traffic{}
	for role, sums := range totals {
		// A server counts for the time that it ran, against the one that ran longest. The samples may end before period does.
		divisor := float64(blockCount) * computeRatio(sums[counterCoverage], maxCoverages[role])
		if divisor == 0 {
			continue
		}
		mean := Traffic{Counters: map[string]float64{}}
		for name, sum := range sums {
			if value := math.Round(10*sum/divisor) / 10; value > 0 && name != counterCoverage {
				mean.Counters[name] = value
			}
		}
		sumLinks := func(suffix string) float64 {
			return math.Round(mean.Counters[service.LinkServers+suffix] + mean.Counters[service.LinkLight+suffix])
		}
		mean.SentPackets, mean.ReceivedPackets = sumLinks("/sent/"+traffic.NamePackets), sumLinks("/received/"+traffic.NamePackets)
		mean.SentBytes, mean.ReceivedBytes = sumLinks("/sent/"+traffic.NameBytes), sumLinks("/received/"+traffic.NameBytes)
		byRole[role] = mean
	}
	return byRole
}

// listServerTraffic covers the producer and the relays during period.
func (t trafficCounters) listServerTraffic(period window) []ServerTraffic {
	servers := []ServerTraffic{}
	secondCount := max(0, int(math.Ceil(period.getDuration().Seconds())))
	for _, node := range slices.SortedFunc(maps.Keys(t), compareNodes) {
		if node.Role == history.RoleStorage {
			continue
		}
		server := ServerTraffic{node, map[string][]int64{}}
		for name, series := range t[node] {
			if name == counterCoverage || series.computeIncrease(period.start, period.end) == 0 {
				continue
			}
			getTotal := func(second int) int64 {
				return int64(math.Round(series.interpolateValue(period.start.Add(time.Duration(second) * time.Second))))
			}
			increases := make([]int64, secondCount)
			for second := range increases {
				increases[second] = getTotal(second+1) - getTotal(second)
			}
			server.BySecond[name] = increases
		}
		servers = append(servers, server)
	}
	return servers
}

func compareNodes(a, b history.Node) int {
	return cmp.Or(cmp.Compare(a.Role, b.Role), a.Index-b.Index)
}

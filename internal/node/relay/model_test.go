package relay_test

import (
	"context"
	cryptorand "crypto/rand"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/relay"
	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport/transporttest"
	"github.com/baltra/dasnet/light"
)

var (
	modelScript      = flag.String("model.script", "", "phases of TestModelOfSeparateMachines, such as 8,burst,2,kill,4; it is skipped without them")
	modelRelayCount  = flag.Int("model.relays", 64, "number of relays in the model")
	modelLightCount  = flag.Int("model.light", 2500, "number of light nodes that represent 50,000, or 780 per relay at the large load")
	modelIsLarge     = flag.Bool("model.large", false, "model the large load: 32 MiB every 2 s, four cores, 1 Gbit/s, three regions, and faults of a quarter of the relays")
	modelLossRate    = flag.Float64("model.loss", 0, "probability that a relay's write is retransmitted")
	modelCostFactor  = flag.Float64("model.cost", 1, "factor of all machines' costs")
	modelHasOutliers = flag.Bool("model.outliers", false, "make the slowest machines three times as slow as the median")
	modelStraggler   = flag.Float64("model.straggler", 1, "further factor of the slowest machine's costs")
	modelFaultDelay  = flag.Duration("model.delay", 300*time.Millisecond, "time from a block's submission to a kill or a partition")
)

const (
	rowDuration, partitionVoteDelay = 300 * time.Millisecond, 1400 * time.Millisecond
	// speedDeviation is the standard deviation of the logarithm of the machines' speeds.
	speedDeviation = 0.27
	// One machine in outlierRatio, from the slowest, is slower by a further outlierFactor.
	outlierRatio, outlierFactor = 40, 1.5
)

// modelLoad describes the real network that a model represents.
type modelLoad struct {
	lightCount, blockSize, coreCount int
	interval                         time.Duration
	// One relay in failureRatio fails.
	failureRatio   int
	bytesPerSecond float64
	// regionDelays holds the one-way delays between regions, and lightDelay that of a light node's own link.
	regionDelays [][]time.Duration
	lightDelay   time.Duration
}

func getModelLoad() modelLoad {
	if !*modelIsLarge {
		return modelLoad{lightCount: 50_000, blockSize: 8 << 20, coreCount: 1, interval: 4 * time.Second, failureRatio: 3, regionDelays: [][]time.Duration{{0}}}
	}
	const ms = time.Millisecond
	return modelLoad{
		lightCount: 780 * *modelRelayCount, blockSize: 32 << 20, coreCount: 4, interval: 2 * time.Second, failureRatio: 4, bytesPerSecond: 120e6,
		regionDelays: [][]time.Duration{{0, 45 * ms, 72 * ms}, {45 * ms, 0, 120 * ms}, {72 * ms, 120 * ms, 0}}, lightDelay: 30 * ms,
	}
}

func (l modelLoad) newMachine(index int, delay time.Duration) *relaytest.Machine {
	region := index % len(l.regionDelays)
	return &relaytest.Machine{Delay: delay, Region: region, RegionDelays: l.regionDelays[region]}
}

// model is a modelLoad in simulated time. Few light nodes and small blocks represent it.
type model struct {
	*storagetest.Cluster
	load              modelLoad
	t                 *testing.T
	relays            []*relay.Relay
	storage, machines []*relaytest.Machine
	failing           []int
	hasFault          atomic.Bool
	blockSize         int
	startedAt         time.Time

	mutex       sync.Mutex
	submittedAt []time.Time
	labels      []string
	latencies   map[uint64][]time.Duration
	eventCounts map[string]int
	wave        modelWave
}

// TestModelOfSeparateMachines is a measurement. It prints each block's latency, and fails only if a verdict is missing.
func TestModelOfSeparateMachines(t *testing.T) {
	if *modelScript == "" {
		t.Skip("set -model.script")
	}
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) })
		m := &model{Cluster: storagetest.NewSizedCluster(t, 6, *modelRelayCount), t: t, latencies: map[uint64][]time.Duration{}, eventCounts: map[string]int{}}
		m.load = getModelLoad()
		m.startNodes()
		ctx, cancel := context.WithCancel(t.Context())
		var reporter sync.WaitGroup
		reporter.Go(func() { m.reportSeconds(ctx) })
		for phase := range strings.SplitSeq(*modelScript, ",") {
			m.runPhase(phase)
		}
		for deadline := time.Now().Add(time.Minute); !m.hasAllVerdicts() && time.Now().Before(deadline); {
			time.Sleep(time.Second)
		}
		cancel()
		reporter.Wait()
		m.reportBlocks()
		m.wave.reportDelays()
	})
}

func (m *model) startNodes() {
	weight := float64(m.load.lightCount) / float64(*modelLightCount)
	m.blockSize = 1 << int(math.Log2(float64(m.load.blockSize)/weight))
	getReplySize := func(blockSize int) float64 {
		geometry, _, err := square.ExtendCells(make([]byte, blockSize))
		m.RequireNoError(err)
		return float64(onion.GetExitReplySize(geometry))
	}
	byteFactor := weight * getReplySize(m.load.blockSize) / getReplySize(m.blockSize)
	if *modelIsLarge { // The rows take their real share of the link.
		m.blockSize = int(float64(m.load.blockSize) / byteFactor)
		byteFactor = weight * getReplySize(m.load.blockSize) / getReplySize(m.blockSize)
	}
	machines := map[roster.NodeID]*relaytest.Machine{}
	for _, node := range m.ListNodes() {
		machines[node] = m.load.newMachine(node.Index, 60*time.Millisecond)
	}
	m.Hub.NewPipe = func(source, target roster.NodeID) (net.Conn, net.Conn) {
		return relaytest.NewPipe(machines[source], machines[target], relaytest.PipeScale{WriteFactor: 1, ByteFactor: byteFactor, HasBlockingWrites: true})
	}
	lightScale := relaytest.PipeScale{WriteFactor: weight, ByteFactor: byteFactor, RequestByteCost: 300 * time.Nanosecond}
	dialers := map[string]func(*relaytest.Machine) (net.Conn, error){}
	for _, node := range m.Relays {
		machines[node].Delay, machines[node].LossRate = time.Millisecond, *modelLossRate
	}
	for _, node := range m.Storage {
		m.storage = append(m.storage, machines[node])
	}
	m.StartNodes(m.Network.ListNodes(roster.RoleProducer, roster.RoleStorage)...)
	for _, node := range m.Relays {
		listener, machine := transporttest.NewListener(), machines[node]
		lightURL, err := url.Parse(m.Network.Relays[node.Index].LightURL)
		m.RequireNoError(err)
		dialers[lightURL.Host] = func(lightMachine *relaytest.Machine) (net.Conn, error) {
			client, server := relaytest.NewPipe(lightMachine, machine, lightScale)
			return listener.Connect(lightURL.Host, client, server)
		}
		m.StartCustomNode(node, func(runtime *service.Runtime) []func(context.Context) error {
			started, err := relay.NewWithLimits(runtime, func(limits *relay.Limits) {
				for _, size := range []*int{&limits.WindowSize, &limits.RoundSize, &limits.QueuedSize, &limits.BundledSize, &limits.PendingSize, &limits.Fetch.BytesPerSecond, &limits.Fetch.BurstSize, &limits.Fetch.LinkRate} {
					*size = int(float64(*size) / byteFactor)
				}
			})
			m.RequireNoError(err)
			started.SetYield(machine.Yield)
			m.relays, m.machines = append(m.relays, started), append(m.machines, machine)
			return started.ListTasks(listener)
		})
	}
	m.WaitUntilReady(m.Network.ListNodes(roster.RoleStorage, roster.RoleRelay)...)
	network := m.Network.WithSharedSignatureChecks()
	for index := range *modelLightCount {
		lightMachine := m.load.newMachine(index, m.load.lightDelay)
		isInWave := index%*modelWaveRatio == 0
		node, err := light.Start(light.Config{
			Network: network, Logger: slog.New(eventCounter{m}), OnVerdict: func(verdict light.Verdict) { m.recordVerdict(verdict, isInWave) },
			Dial: func(_ context.Context, _, address string) (net.Conn, error) { return dialers[address](lightMachine) },
		})
		m.RequireNoError(err)
		if m.t.Cleanup(node.Close); isInWave {
			m.wave.nodes = append(m.wave.nodes, node)
		}
		if index%(*modelLightCount/50) == 0 {
			time.Sleep(90 * time.Millisecond)
		}
	}
	time.Sleep(12*time.Second + rand.N(m.load.interval).Truncate(time.Millisecond))
	random := rand.New(rand.NewPCG(1, 2))
	for rank, index := range random.Perm(len(m.machines)) {
		quantile := math.Sqrt2 * math.Erfinv(2*(float64(rank)+0.5)/float64(len(m.machines))-1)
		costFactor := *modelCostFactor * math.Exp(speedDeviation*quantile)
		if *modelHasOutliers && len(m.machines)-rank <= (len(m.machines)+outlierRatio/2)/outlierRatio {
			costFactor *= outlierFactor
		}
		if rank == len(m.machines)-1 {
			costFactor *= *modelStraggler
		}
		m.machines[index].SetCostFactor(costFactor / float64(m.load.coreCount))
		m.machines[index].SetLinkRate(m.load.bytesPerSecond)
	}
	m.failing, m.startedAt = random.Perm(len(m.machines))[:len(m.machines)/m.load.failureRatio], time.Now()
}

// runPhase takes a number of blocks, "idle", "sleep", "wake", "burst", or "kill", "partition" or "heal" during one block.
// A duration, such as "1s", sets the interval of the following blocks.
func (m *model) runPhase(phase string) {
	if interval, err := time.ParseDuration(phase); err == nil {
		m.load.interval = interval
		return
	}
	applyFault := func(apply func(*relaytest.Machine)) {
		m.submitBlock(phase)
		if phase == "partition" {
			m.delayVotes()
		}
		time.Sleep(*modelFaultDelay)
		m.hasFault.Store(true)
		for _, index := range m.failing {
			apply(m.machines[index])
		}
		time.Sleep(m.load.interval - *modelFaultDelay)
	}
	switch phase {
	case "idle":
		time.Sleep(2 * m.load.interval)
	case "sleep", "wake":
		m.setWavePaused(phase == "sleep")
	case "burst":
		for range 5 {
			m.submitBlock(phase)
			time.Sleep(250 * time.Millisecond)
		}
		time.Sleep(m.load.interval)
	case "kill":
		applyFault((*relaytest.Machine).Kill)
	case "partition", "heal":
		applyFault(func(machine *relaytest.Machine) { machine.SetBlocked(phase == "partition") })
	default:
		var blockCount int
		_, err := fmt.Sscan(phase, &blockCount)
		m.RequireNoError(err)
		for range blockCount {
			m.submitBlock("")
			time.Sleep(m.load.interval)
		}
	}
}

// delayVotes stalls the storage nodes once they have forwarded their rows, because a real partition delays the certificate too.
func (m *model) delayVotes() {
	time.AfterFunc(rowDuration, func() {
		for _, machine := range m.storage {
			machine.Stall(partitionVoteDelay)
		}
	})
}

func (m *model) submitBlock(label string) {
	data := make([]byte, m.blockSize)
	_, _ = cryptorand.Read(data) // crypto/rand.Read never returns an error.
	extended, err := square.Extend(data)
	m.RequireNoError(err)
	m.mutex.Lock()
	m.submittedAt, m.labels = append(m.submittedAt, time.Now()), append(m.labels, label)
	height := uint64(len(m.submittedAt))
	m.eventCounts[fmt.Sprintf("BLOCK %d %s", height, label)]++
	m.mutex.Unlock()
	m.DisperseBlock(m.SignSquare(height, extended))
}

func (m *model) recordVerdict(verdict light.Verdict, isInWave bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if verdict.Status == light.StatusAvailable {
		latency := time.Since(m.submittedAt[verdict.Height-1])
		if isInWave && m.wave.recordDelay(verdict.Height) {
			latency = 0
		}
		m.latencies[verdict.Height] = append(m.latencies[verdict.Height], latency)
		m.eventCounts["verdict"]++
	}
}

func (m *model) hasAllVerdicts() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	count := 0
	for _, latencies := range m.latencies {
		count += len(latencies)
	}
	return count == *modelLightCount*len(m.submittedAt)
}

// reportSeconds prints the least, the median and the highest value among the relays that have not failed.
func (m *model) reportSeconds(ctx context.Context) {
	const period = 500 * time.Millisecond
	busyTimes, uplinkTimes, writeCounts := make([]time.Duration, len(m.machines)), make([]time.Duration, len(m.machines)), make([]int64, len(m.machines))
	for time.Sleep(period - time.Microsecond); ctx.Err() == nil; time.Sleep(period) {
		var columns [6][]int
		for index, machine := range m.machines {
			busyTime, uplinkTime, writeCount, monitor := machine.GetBusyTime(), machine.GetUplinkTime(), machine.WriteCount.Load(), m.relays[index].GetMonitor()
			for column, value := range []int{
				int(100 * (busyTime - busyTimes[index]) / period), int(100 * (uplinkTime - uplinkTimes[index]) / period),
				int(writeCount - writeCounts[index]), int(monitor.GetStretch()),
				monitor.GetTable().DownRelays.Count(), int(m.relays[(index+1)%len(m.relays)].GetMonitor().GetTable().Weights[index]),
			} {
				if !m.hasFault.Load() || !slices.Contains(m.failing, index) {
					columns[column] = append(columns[column], value)
				}
			}
			busyTimes[index], uplinkTimes[index], writeCounts[index] = busyTime, uplinkTime, writeCount
		}
		line := fmt.Sprintf("%5.1f", time.Since(m.startedAt).Seconds())
		for column, name := range []string{"busy", "uplink", "writes", "stretch", "down", "weight"} {
			values := slices.Sorted(slices.Values(columns[column]))
			line += fmt.Sprintf(" %s %d/%d/%d", name, values[0], values[len(values)/2], values[len(values)-1])
		}
		meanWeight := 0.0
		for _, weight := range columns[len(columns)-1] {
			meanWeight += float64(weight) / float64(len(columns[0]))
		}
		line += fmt.Sprintf(", mean %.1f", meanWeight)
		m.mutex.Lock()
		for _, event := range slices.Sorted(maps.Keys(m.eventCounts)) {
			line += fmt.Sprintf("; %s: %d", event, m.eventCounts[event])
		}
		clear(m.eventCounts)
		m.mutex.Unlock()
		fmt.Println(line)
	}
}

func (m *model) reportBlocks() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, label := range m.labels {
		latencies := slices.Sorted(slices.Values(m.latencies[uint64(index+1)]))
		if len(latencies) != *modelLightCount {
			m.t.Errorf("block %d has %d verdicts, expected %d", index+1, len(latencies), *modelLightCount)
			continue
		}
		getPercentile := func(percent int) float64 { return latencies[(len(latencies)-1)*percent/100].Seconds() }
		fmt.Printf("block %2d %-9s p50 %5.2f p90 %5.2f p99 %5.2f max %5.2f\n", index+1, label, getPercentile(50), getPercentile(90), getPercentile(99), getPercentile(100))
	}
}

// eventCounter is a slog.Handler that counts the light nodes' records by message and reason.
type eventCounter struct{ *model }

func (c eventCounter) Enabled(context.Context, slog.Level) bool { return true }
func (c eventCounter) WithAttrs([]slog.Attr) slog.Handler       { return c }
func (c eventCounter) WithGroup(string) slog.Handler            { return c }

func (c eventCounter) Handle(_ context.Context, record slog.Record) error {
	event := record.Message
	for attribute := range record.Attrs {
		if attribute.Key == "reason" {
			event += " (" + attribute.Value.String() + ")"
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.eventCounts[event]++
	return nil
}

package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	prometheusmodel "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/report"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/devnet/swarm"
)

const (
	maxConcurrentRequests = 16
	boundarySampleTimeout = 20 * time.Second
	// A run is sampled about targetSampleCount times, and each process adds
	// sampleIntervalPerProcess to the shortest interval between samples.
	targetSampleCount        = 40
	minSampleInterval        = time.Second
	sampleIntervalPerProcess = 50 * time.Millisecond
	// openEndedDuration stands for the length of a run that lasts until a signal.
	openEndedDuration  = 10 * time.Minute
	maxProfileDuration = time.Minute
)

func (r *runner) getLoadDuration() time.Duration {
	if r.Plan.UntilSignal {
		return openEndedDuration
	}
	return time.Duration(r.timeline.End)
}

func (r *runner) sampleCostsPeriodically(ctx context.Context) {
	interval := max(minSampleInterval, r.getLoadDuration()/targetSampleCount, time.Duration(len(r.listNodes()))*sampleIntervalPerProcess)
	for timing.Sleep(ctx, interval) {
		r.sampleCosts(ctx, false)
	}
}

// sampleRelaysAroundFaults records the relays' CPU time at the bounds of the windows of report.RelayCPU.
func (r *runner) sampleRelaysAroundFaults(ctx context.Context) {
	for _, at := range listFaultWindowBounds(r.timeline) {
		if !r.Start.WaitUntil(ctx, at) {
			return
		}
		for _, n := range r.servers {
			if running := n.current.Load(); running != nil && n.Role == history.RoleRelay {
				n.recordUsage(running)
			}
		}
	}
}

// listFaultWindowBounds returns, in ascending order, the times at which a window may start or end.
func listFaultWindowBounds(timeline *scenario.Timeline) (bounds []scenario.Duration) {
	if len(timeline.Events) == 0 {
		return nil
	}
	const window = scenario.Duration(report.FaultWindow)
	firstFault, interval := timeline.Events[0].At, timeline.Network.Interval
	for at := firstFault; at >= max(0, firstFault-max(window, interval)); at -= interval {
		bounds = append(bounds, at)
	}
	for _, event := range timeline.Events {
		if !event.Churn {
			bounds = append(bounds, event.At, event.At+window)
		}
	}
	slices.Sort(bounds)
	return slices.Compact(bounds)
}

// sampleCosts records the metrics of every responsive process. The two boundary
// samples, before and after the load, determine per-block costs and stage timings.
func (r *runner) sampleCosts(ctx context.Context, isBoundary bool) {
	timeout := requestTimeout
	if isBoundary {
		timeout = boundarySampleTimeout
	}
	forEach(r.listNodes(), maxConcurrentRequests, func(n *node) {
		sampled := n.current.Load()
		if sampled == nil {
			return
		}
		n.recordUsage(sampled)
		if n.isPaused.Load() {
			return
		}
		var families metricFamilies
		err := fetchRoute(ctx, n.HTTP, "/metrics", timeout, func(body io.Reader) (err error) {
			parser := expfmt.NewTextParser(model.UTF8Validation)
			families, err = parser.TextToMetricFamilies(body)
			return err
		})
		if err != nil && isBoundary && ctx.Err() == nil {
			r.console.Printf("warning: the costs of %s are inexact: %v", n.Node, err)
		}
		if err != nil || n.current.Load() != sampled {
			return
		}
		for _, event := range families.listSamples(n.Node, sampled.PID(), measureDirectory(n.DataDirectory), isBoundary) {
			r.recorder.Record(event)
		}
		n.recordEvents(sampled.PID(), families)
		if slices.Contains(r.servers, n) {
			n.recordTrace(ctx, sampled)
		}
	})
}

// recordEvents records the drops and the light nodes' log records since the previous sample of the process with pid.
func (n *node) recordEvents(pid int, families metricFamilies) {
	if n.eventsPID != pid {
		n.eventsPID, n.events = pid, history.SeriesBuilder{}
	}
	totals := map[string]int64{}
	for _, metric := range slices.Concat(families["dasnet_dropped_total"].GetMetric(), families[swarm.MetricEvents].GetMetric()) {
		totals[metric.GetLabel()[0].GetValue()] = int64(metric.GetCounter().GetValue())
	}
	n.events.AddReading(history.Now(), totals)
	if start, samples := n.events.TakeSamples(); len(samples.Increases) > 0 {
		n.runner.recorder.Record(history.EventSeries{Time: start, Node: n.Node, Samples: samples})
	}
}

type metricFamilies map[string]*prometheusmodel.MetricFamily

// sumValues adds up the named counters and gauges.
func (families metricFamilies) sumValues(names ...string) (sum float64) {
	for _, name := range names {
		for _, metric := range families[name].GetMetric() {
			sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
	}
	return sum
}

func (families metricFamilies) listSamples(name history.Node, pid int, diskBytes int64, includeStages bool) []history.Event {
	resources := history.ResourceSample{
		Node: name, PID: pid, DiskBytes: diskBytes,
		CPUSeconds:      families.sumValues("process_cpu_seconds_total"),
		ReceivedBytes:   int64(families.sumValues("dasnet_mesh_received_bytes_total", swarm.MetricReceivedBytes)),
		SentBytes:       int64(families.sumValues("dasnet_mesh_sent_bytes_total", swarm.MetricSentBytes)),
		ResidentBytes:   int64(families.sumValues("process_resident_memory_bytes")),
		Goroutines:      int(families.sumValues("go_goroutines")),
		FileDescriptors: int(families.sumValues("process_open_fds")),
		ClientCount:     int(families.sumValues("dasnet_relay_clients")),
		MaxClientCount:  int(families.sumValues("dasnet_relay_max_clients")),
	}
	samples := []history.Event{resources}
	if name.Role == history.RoleSwarm {
		samples = append(samples, history.LightBytes{
			Node: name, PID: pid, DownloadBytes: resources.ReceivedBytes, UploadBytes: resources.SentBytes,
			WriteCount: int64(families.sumValues(swarm.MetricWrites)), DialCount: int64(families.sumValues(swarm.MetricDials)),
			StoredBytes: int64(families.sumValues(swarm.MetricStoredBytes)), StoredRecords: int64(families.sumValues(swarm.MetricStoredRecords)),
		})
	}
	for _, metric := range families["dasnet_stage_seconds"].GetMetric() {
		if histogram := metric.GetHistogram(); includeStages {
			samples = append(samples, history.StageSample{
				Node: name, PID: pid, Stage: metric.GetLabel()[0].GetValue(), Count: int64(histogram.GetSampleCount()), Seconds: histogram.GetSampleSum(),
			})
		}
	}
	return samples
}

// captureProfiles saves a CPU profile of the load, and then a heap profile, for the host's first process of each role.
func (r *runner) captureProfiles(ctx context.Context) {
	if !r.Plan.Profiling || !r.Start.WaitUntil(ctx, 0) {
		return
	}
	duration := min(max(r.getLoadDuration()-time.Second, time.Second), maxProfileDuration)
	directory := filepath.Join(r.DataDirectory, "profiles")
	r.console.Printf("profiling one process per role for %v into %s", duration.Truncate(time.Second), directory)
	nodes := slices.CompactFunc(r.listNodes(), func(left, right *node) bool { return left.Role == right.Role })
	forEach(nodes, len(nodes), func(n *node) {
		saveProfile := func(kind, route string) error {
			return fetchRoute(ctx, n.HTTP, "/debug/pprof/"+route, duration+fetchTimeout, func(body io.Reader) error {
				content, err := io.ReadAll(body)
				return errors.Join(err, os.WriteFile(filepath.Join(directory, fmt.Sprintf("%s.%s.pprof", n.Node, kind)), content, 0o600))
			})
		}
		err := errors.Join(os.MkdirAll(directory, 0o700), saveProfile("cpu", fmt.Sprintf("profile?seconds=%d", duration/time.Second)), saveProfile("heap", "heap"))
		if err != nil {
			r.console.Printf("cannot profile %s: %v", n.Node, err)
		}
	})
}

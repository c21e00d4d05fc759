package history

// Samples holds the increases of named counters in consecutive intervals. Columns compress far better than one record per sample.
type Samples struct {
	IntervalsMS []int64 `json:"intervals_ms"`
	// Increases has one element per interval for each counter that changed in any of them.
	Increases map[string][]int64 `json:"increases"`
}

// TrafficSeries counts a server's messages, packets and bytes from Time on. The names are those of service.TraceEvent.
type TrafficSeries struct {
	Time Time `json:"time"`
	Node Node `json:"node"`
	Samples
}

// EventSeries counts, from Time on, what a server dropped by reason, or what a swarm's light nodes logged.
type EventSeries struct {
	Time Time `json:"time"`
	Node Node `json:"node"`
	Samples
}

// UsageSeries divides, from Time on, the CPU time of a host, or that of its processes of one Role.
type UsageSeries struct {
	Time Time   `json:"time"`
	Host string `json:"host"`
	Role string `json:"role,omitzero"`
	Samples
}

// The counters of a UsageSeries. Times are in milliseconds of one core. A role has only the first three, and a host all others and the first two.
const (
	UsageUser   = "user"
	UsageKernel = "kernel"
	// UsageCapacity is the time that the running processes were allowed to use.
	UsageCapacity        = "capacity"
	UsageSteal           = "steal"
	UsageDisk            = "disk"
	UsageIdle            = "idle"
	UsageReceivedKiB     = "received_kib"
	UsageSentKiB         = "sent_kib"
	UsageReceivedPackets = "received_packets"
	UsageSentPackets     = "sent_packets"
)

func (e TrafficSeries) getTime() Time { return e.Time }
func (e EventSeries) getTime() Time   { return e.Time }
func (e UsageSeries) getTime() Time   { return e.Time }

// SeriesBuilder turns readings of counters into Samples. The zero value is ready to use.
type SeriesBuilder struct {
	start, latest Time
	totals        map[string]int64
	samples       Samples
}

// AddReading ends an interval at the time at. The first reading is the baseline. The builder keeps totals.
func (b *SeriesBuilder) AddReading(at Time, totals map[string]int64) {
	at -= at % 1000 // Rounding each interval instead would accumulate an error.
	if b.latest == 0 {
		b.start, b.latest, b.totals = at, at, totals
		return
	}
	for name, total := range totals {
		if increase := total - b.totals[name]; increase != 0 {
			if b.samples.Increases == nil {
				b.samples.Increases = map[string][]int64{}
			}
			b.samples.Increases[name] = append(b.padColumn(name), increase)
		}
	}
	b.samples.IntervalsMS = append(b.samples.IntervalsMS, at.Sub(b.latest).Milliseconds())
	b.latest, b.totals = at, totals
}

func (b *SeriesBuilder) padColumn(name string) []int64 {
	column := b.samples.Increases[name]
	return append(column, make([]int64, b.Len()-len(column))...)
}

// Len returns the number of intervals that TakeSamples would return.
func (b *SeriesBuilder) Len() int { return len(b.samples.IntervalsMS) }

// TakeSamples removes the finished intervals, and returns them with the start of the first.
func (b *SeriesBuilder) TakeSamples() (Time, Samples) {
	for name := range b.samples.Increases {
		b.samples.Increases[name] = b.padColumn(name)
	}
	start, samples := b.start, b.samples
	b.start, b.samples = b.latest, Samples{}
	return start, samples
}

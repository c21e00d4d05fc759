package history

import "time"

// Event is one record of a history: a value (not a pointer) of a type listed
// in eventTypes. Writer.Record sets a zero Time field to the current time.
type Event interface{ getTime() Time }

// Run describes the network. A history has exactly one, recorded when start-up
// begins.
type Run struct {
	Time         Time          `json:"time"`
	Scenario     string        `json:"scenario,omitzero"`
	Seed         uint64        `json:"seed,omitzero"`
	StorageCount int           `json:"storage_count"`
	RelayCount   int           `json:"relay_count"`
	LightCount   int           `json:"light_count"` // at least this many honest light nodes must come online
	BlockSize    int           `json:"block_size_bytes"`
	Interval     time.Duration `json:"interval_ns"`
	Retention    time.Duration `json:"retention_ns,omitzero"` // of the servers; zero is unlimited
	Colluding    ServerSet     `json:"colluding,omitzero"`
	// TransitionCount is the number of planned changes of the members. The counts above are those of the first epoch.
	TransitionCount int `json:"transition_count,omitzero"`
	// Hosts lists the hosts that must each contribute a file.
	Hosts []string `json:"hosts,omitempty"`
	// ClockHost provides the reference clock. The default is the host that records the Run.
	ClockHost string `json:"clock_host,omitzero"`
	// ExternalBlocks permits available headers that have no Submission, because
	// users may submit their own blocks.
	ExternalBlocks bool `json:"external_blocks,omitzero"`
	// Labels qualify the figures, for example "memory-backed disk".
	Labels []string `json:"labels,omitempty"`
	// Required lists the checks for which a lack of evidence is a violation.
	Required []Check `json:"required,omitempty"`
	Limits   Limits  `json:"limits,omitzero"`
}

// Check names a property that the checker validates.
type Check string

// Checks that are evaluated on every history.
const (
	CheckEvidence       Check = "evidence"
	CheckP1             Check = "P1"
	CheckP2             Check = "P2"
	CheckP3             Check = "P3"
	CheckP4             Check = "P4"
	CheckP5             Check = "P5"
	CheckVerdicts       Check = "verdicts"
	CheckOneCertificate Check = "one-certificate"
	CheckRecovery       Check = "recovery"
	CheckReads          Check = "reads"
)

// Checks that a run declares: the first four in Run.Required, the others by
// setting their Limits.
const (
	CheckNoBlockLost   Check = "no-block-lost"
	CheckNoBlockMissed Check = "no-block-missed"
	CheckFlatResources Check = "flat-resources"
	CheckAdmission     Check = "admission"
	CheckLatency       Check = "latency"
	CheckMaxLatency    Check = "max-latency"
	CheckCatchUp       Check = "catch-up"
	CheckMemory        Check = "memory"
	CheckCounts        Check = "counts"
	CheckReceipts      Check = "receipts"
)

// Checks of every run that has a TenantLoad.
const (
	CheckBlobs      Check = "blobs"
	CheckFairness   Check = "fairness"
	CheckWalletCost Check = "wallet-cost"
)

// Limits holds the bounds that a scenario declares. Zero declares none.
type Limits struct {
	// VerdictP99 bounds the p99 of every honest block that is not Delayed.
	VerdictP99 time.Duration `json:"verdict_p99_ns,omitzero"`
	// VerdictMax bounds the slowest online node on the same blocks.
	VerdictMax time.Duration `json:"verdict_max_ns,omitzero"`
	// CatchUpNewest and CatchUpAll bound the time from a light node's return
	// to its verdict on the newest block of its backlog, and on all of them.
	CatchUpNewest time.Duration `json:"catch_up_newest_ns,omitzero"`
	CatchUpAll    time.Duration `json:"catch_up_all_ns,omitzero"`
	// MinPooledVerdicts is the least number of verdicts on ExpectSamplingOnly blocks.
	MinPooledVerdicts int `json:"min_pooled_verdicts,omitzero"`
	// ResidentBytes bounds each process's resident memory, by role.
	ResidentBytes map[string]int64 `json:"resident_bytes,omitempty"`
	// Counts bounds the means over all blocks.
	Counts CountLimits `json:"counts,omitempty"`
}

// CountLimits bounds costs per block. Its keys are among CountNames.
type CountLimits map[string]float64

// The costs that CountLimits can bound. docs/scenarios.md defines them.
const (
	CountLightWrites     = "light_writes"
	CountRelayPackets    = "relay_packets"
	CountProducerPackets = "producer_packets"
	CountReceivedRatio   = "received_ratio"
	CountRelayCPURatio   = "relay_cpu_ratio"
)

// CountNames lists the keys of CountLimits.
var CountNames = []string{CountLightWrites, CountRelayPackets, CountProducerPackets, CountReceivedRatio, CountRelayCPURatio}

// Ready marks the end of start-up.
type Ready struct {
	Time Time `json:"time"`
	// ResumedHeight is the highest height that earlier runs of this network certified.
	ResumedHeight uint64 `json:"resumed_height,omitzero"`
}

// End marks the end of observation. It is recorded before any node is shut down.
type End struct {
	Time Time `json:"time"`
	// Interrupted means that a signal ended the run, possibly with blocks in flight.
	Interrupted bool `json:"interrupted,omitzero"`
}

// Presence records that the scenario started or resumed honest light nodes, or
// paused, killed or removed them. It never reflects a node's own state, such
// as being connected. It is recorded before a start and after a stop.
type Presence struct {
	Time   Time      `json:"time"`
	Lights []LightID `json:"lights"`
	Online bool      `json:"online"`
	// OldStore means that the nodes start from an earlier copy of their stores.
	OldStore bool `json:"old_store,omitzero"`
}

// Refusal lists the light nodes that, when asked just after Time, answered "unknown" because relays are full.
type Refusal struct {
	Time   Time      `json:"time"`
	Lights []LightID `json:"lights"`
}

// Fault records an injected fault or its repair.
type Fault struct {
	Time   Time   `json:"time"`
	Action string `json:"action"` // for example "kill", "partition" or "heal"
	Group  string `json:"group,omitzero"`
	Nodes  []Node `json:"nodes,omitempty"`
	Detail string `json:"detail,omitzero"`
	// Churn marks one of the many kills and restarts of a churn event.
	Churn bool `json:"churn,omitzero"`
}

// DetailExternal is the Detail of a Fault in which a signal that the scenario did not send ended a process.
const DetailExternal = "external"

// Failure records that the scenario could not be carried out as written, or
// that a node crashed by itself. It is always a violation.
type Failure struct {
	Time    Time   `json:"time"`
	Message string `json:"message"`
}

// ClockProbe is one round trip between the recording host and PeerHost, one of
// which is the reference host.
type ClockProbe struct {
	Time          Time   `json:"time"` // reply received
	Sent          Time   `json:"sent"`
	PeerHost      string `json:"peer_host"`
	PeerUnixMicro int64  `json:"peer_unix_micro"` // the peer's clock when it replied
}

// ResourceSample measures one process. Zero gauges mean not measured.
type ResourceSample struct {
	Time            Time    `json:"time"`
	Node            Node    `json:"node"`
	PID             int     `json:"pid"`
	CPUSeconds      float64 `json:"cpu_seconds,omitzero"`    // since the process started
	ReceivedBytes   int64   `json:"received_bytes,omitzero"` // since the process started
	SentBytes       int64   `json:"sent_bytes,omitzero"`     // since the process started
	ResidentBytes   int64   `json:"resident_bytes,omitzero"`
	DiskBytes       int64   `json:"disk_bytes,omitzero"`
	Goroutines      int     `json:"goroutines,omitzero"`
	FileDescriptors int     `json:"file_descriptors,omitzero"`
	// PeakResidentBytes is the kernel's high-water mark since the process started.
	PeakResidentBytes int64 `json:"peak_resident_bytes,omitzero"`
	// WriteCount counts write system calls, and SentPacketCount TCP segments, since the process started.
	WriteCount      int64 `json:"write_count,omitzero"`
	SentPacketCount int64 `json:"sent_packet_count,omitzero"`
	// ClientCount is the number of light nodes whose entry a relay is, and MaxClientCount its limit.
	ClientCount    int `json:"client_count,omitzero"`
	MaxClientCount int `json:"max_client_count,omitzero"`
}

// StageSample is the count and total duration of one stage (extend, verify,
// fsync, ...) since the process started, as in a Prometheus histogram.
type StageSample struct {
	Time    Time    `json:"time"`
	Node    Node    `json:"node"`
	PID     int     `json:"pid"`
	Stage   string  `json:"stage"`
	Count   int64   `json:"count"`
	Seconds float64 `json:"seconds"`
}

// LightBytes holds the totals over all light nodes of a swarm process.
type LightBytes struct {
	Time          Time  `json:"time"`
	Node          Node  `json:"node"`
	PID           int   `json:"pid"`
	DownloadBytes int64 `json:"download_bytes"` // at the socket, since the process started
	UploadBytes   int64 `json:"upload_bytes"`   // at the socket, since the process started
	DialCount     int64 `json:"dial_count"`     // connection attempts since the process started
	WriteCount    int64 `json:"write_count"`    // socket writes since the process started
	StoredBytes   int64 `json:"stored_bytes"`   // size of the block records now held
	StoredRecords int64 `json:"stored_records"` // number of block records now held
}

// Question is what a linkability guesser is asked.
type Question string

// The questions of P5.
const (
	QuestionAsker Question = "asker" // which light node asked for a cell
	QuestionPair  Question = "pair"  // whether two cells had the same asker, on balanced pairs
)

// Claim is what a linkability experiment is meant to show.
type Claim string

// The claims of P5.
const (
	ClaimUnlinkable Claim = "unlinkable" // the coalition is within P5's assumptions
	ClaimBounded    Claim = "bounded"    // the same, but an advantage within P5's bounds is expected
	ClaimMeasured   Claim = "measured"   // the figure is published, without a bound
	ClaimControl    Claim = "control"    // every relay colludes, so the guesser must succeed
)

// Linkability is the result of independent guesses. Results with the same
// Coalition, Question and Claim are pooled.
type Linkability struct {
	Time      Time     `json:"time"`
	Coalition string   `json:"coalition"`
	Question  Question `json:"question"`
	Claim     Claim    `json:"claim"`
	Trials    int      `json:"trials"`
	Successes int      `json:"successes"`
	Chance    float64  `json:"chance"` // mean success probability by chance; 0.5 for pairs
}

func (e Run) getTime() Time            { return e.Time }
func (e Ready) getTime() Time          { return e.Time }
func (e End) getTime() Time            { return e.Time }
func (e Presence) getTime() Time       { return e.Time }
func (e Refusal) getTime() Time        { return e.Time }
func (e Fault) getTime() Time          { return e.Time }
func (e Failure) getTime() Time        { return e.Time }
func (e ClockProbe) getTime() Time     { return e.Time }
func (e ResourceSample) getTime() Time { return e.Time }
func (e StageSample) getTime() Time    { return e.Time }
func (e LightBytes) getTime() Time     { return e.Time }
func (e Linkability) getTime() Time    { return e.Time }

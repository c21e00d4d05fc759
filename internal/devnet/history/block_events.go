package history

import "time"

// BehaviorHonest is the Submission.Behavior of a block that no scenario touched.
const BehaviorHonest = "honest"

// Expectation is the correct outcome of a block. It follows from what the
// scenario does, never from what the nodes answered.
type Expectation string

const (
	// ExpectAvailable marks a valid block that honest nodes can obtain or repair.
	ExpectAvailable Expectation = "available"
	// ExpectUnknown marks a valid block that is not obtainable, until a Release.
	ExpectUnknown Expectation = "unknown"
	// ExpectRejected marks a mis-encoded block whose fraud can be proven.
	ExpectRejected Expectation = "rejected"
	// ExpectNeverAvailable marks a block that is mis-encoded and also withheld:
	// both "unknown" and "rejected" are correct.
	ExpectNeverAvailable Expectation = "never-available"
	// ExpectRebuildable marks a valid, selectively disclosed block: "unknown"
	// is correct, and so is "available" if honest nodes rebuild it.
	ExpectRebuildable Expectation = "rebuildable-if-available"
	// ExpectSamplingOnly marks a valid block of which all servers withhold a
	// fixed set of over 25% of the cells. False verdicts are pooled under P2.
	ExpectSamplingOnly Expectation = "sampling-only"
)

// Submission describes one header. It is recorded when the block is due, so
// that a submission that hangs still counts, and again when more is known.
// Records with the same Sequence and Variant are merged, from any process:
// non-zero fields of the later record win.
type Submission struct {
	Time      Time        `json:"time"`
	Sequence  int         `json:"sequence"`         // index in the scenario's block list
	Variant   int         `json:"variant,omitzero"` // distinguishes the headers of an equivocation
	Scheduled Time        `json:"scheduled,omitzero"`
	Behavior  string      `json:"behavior,omitzero"`
	Expected  Expectation `json:"expected,omitzero"`
	Size      int         `json:"size,omitzero"`
	Digest    Hash        `json:"digest,omitzero"` // ComputeDigest of the submitted bytes
	Height    uint64      `json:"height,omitzero"`
	Header    Hash        `json:"header,omitzero"`
	Certified Time        `json:"certified,omitzero"` // when a valid certificate was first seen
	Error     string      `json:"error,omitzero"`
	// Honest means that the producer follows the protocol for this block, even
	// if Behavior holds a scenario's label.
	Honest bool `json:"honest,omitzero"`
	// Delayed exempts the block from Limits.VerdictP99, because the scenario
	// exceeds the tolerated faults at its time. It is reported all the same.
	Delayed bool `json:"delayed,omitzero"`
	// VerdictP99Limit, if set, replaces Limits.VerdictP99, also for a Delayed block.
	VerdictP99Limit time.Duration `json:"verdict_p99_limit_ns,omitzero"`
	// ReceiptLimit, if set, bounds the time until Certified.
	ReceiptLimit time.Duration `json:"receipt_limit_ns,omitzero"`
	// CountLimits applies to the mean over the consecutive blocks that have the same limits.
	CountLimits CountLimits `json:"count_limits,omitempty"`
	// IsPacked means that the producer packed the block from blobs, so that its size varies.
	IsPacked bool `json:"packed,omitzero"`
	// RequireRebuild demands a Rebuild of an honest block that was reported
	// available. Other blocks always need one.
	RequireRebuild bool `json:"require_rebuild,omitzero"`
	// PassProbability is the exact probability that one sample per shard misses
	// the withheld set of an ExpectSamplingOnly block, if known.
	PassProbability float64 `json:"pass_probability,omitzero"`
}

// ExternalHeader describes a block that someone other than the devnet submitted.
type ExternalHeader struct {
	Time   Time `json:"time"`
	Header Hash `json:"header"`
	Size   int  `json:"size"`
	// Submitted is when the block reached the producer, or zero if that is not known.
	Submitted Time `json:"submitted,omitzero"`
}

// Release is recorded just before an ExpectUnknown block becomes obtainable.
type Release struct {
	Time   Time `json:"time"`
	Header Hash `json:"header"`
}

// Destruction records that every server's copy of a block was destroyed. Time
// is when the emptied servers were running again; it starts P1's deadline.
type Destruction struct {
	Time   Time `json:"time"`
	Header Hash `json:"header"`
	// Unrecoverable means that the scenario leaves too few light nodes on
	// purpose, so that storage nodes must report a failed Recovery.
	Unrecoverable bool `json:"unrecoverable,omitzero"`
}

// Recovery is a storage node's or a relay's account of a recovery from light nodes.
type Recovery struct {
	Time      Time   `json:"time"`
	Header    Hash   `json:"header"`
	Node      Node   `json:"node"`
	Recovered bool   `json:"recovered"`
	CellCount int    `json:"cell_count"`      // distinct cells received from light nodes
	Reason    string `json:"reason,omitzero"` // the node's explanation of a failure
	// Received means that a storage node's recovery ended because it verified the block of another server.
	Received bool `json:"received,omitzero"`
}

// Rebuild is the final result, after any retries, of rebuilding a block from
// honest servers. Exactly one of Digest and Error is set.
type Rebuild struct {
	Time    Time      `json:"time"` // finished
	Started Time      `json:"started"`
	Header  Hash      `json:"header"`
	Sources ServerSet `json:"sources"` // the servers that it was allowed to contact
	Digest  Hash      `json:"digest,omitzero"`
	Error   string    `json:"error,omitzero"`
}

// Read is a client's read of a whole block by height. Exactly one of Digest
// and Error is set.
type Read struct {
	Time    Time   `json:"time"`    // finished
	Started Time   `json:"started"` // as scheduled
	Height  uint64 `json:"height"`
	Digest  Hash   `json:"digest,omitzero"`
	Error   string `json:"error,omitzero"`
	// MayFail permits an error, never wrong bytes: the scenario overloads the
	// network or exceeds the tolerated faults at this time.
	MayFail bool `json:"may_fail,omitzero"`
	// Final marks the scan after the last fault, the evidence of CheckNoBlockLost.
	Final bool `json:"final,omitzero"`
}

// Verdict is one change of an honest light node's verdict, the argument of
// Writer.RecordVerdict. Readers receive verdicts as VerdictBatch events.
type Verdict struct {
	Time   Time // zero means now; stored rounded up to a millisecond
	Light  LightID
	Height uint64
	Header Hash
	Status Status
	Reason string
}

// VerdictBatch says that Lights[i] changed to the same verdict at Times[i].
type VerdictBatch struct {
	Height uint64
	Header Hash
	Status Status
	Reason string
	Lights []LightID // not empty
	Times  []Time
}

// LostVerdicts lists the headers that a light node reported available, but for which it
// answered "unknown" when it was stopped. A node publishes no verdict when it deletes one.
type LostVerdicts struct {
	Time    Time    `json:"time"`
	Light   LightID `json:"light"`
	Headers []Hash  `json:"headers"`
}

// MissingVerdict is a light node's own account of the lowest height that it lacked near the end of the run.
type MissingVerdict struct {
	Time       Time    `json:"time"`
	Light      LightID `json:"light"`
	Height     uint64  `json:"height"`
	Reason     string  `json:"reason"`
	NodeStatus string  `json:"node_status"`
}

func (e MissingVerdict) getTime() Time { return e.Time }
func (e LostVerdicts) getTime() Time   { return e.Time }
func (e Submission) getTime() Time     { return e.Time }
func (e ExternalHeader) getTime() Time { return e.Time }
func (e Release) getTime() Time        { return e.Time }
func (e Destruction) getTime() Time    { return e.Time }
func (e Recovery) getTime() Time       { return e.Time }
func (e Rebuild) getTime() Time        { return e.Time }
func (e Read) getTime() Time           { return e.Time }
func (e VerdictBatch) getTime() Time   { return e.Times[0] }

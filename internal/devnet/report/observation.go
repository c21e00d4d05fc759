package report

import (
	"github.com/baltra/dasnet/internal/devnet/history"
)

// BehaviorExternal is the behavior of a header without a recorded submission.
const BehaviorExternal = "external"

// maxReasonCount bounds the distinct reasons kept for one header.
const maxReasonCount = 16

// NodeVerdict condenses all verdict changes of one light node on one header.
type NodeVerdict struct {
	FirstAvailable, FirstRejected history.Time // zero if never
	// lastChange is the time of the last change << 2 | its status. Its maximum
	// is independent of event order, and a tie goes to the later protocol state.
	lastChange int64
}

// IsRecorded reports whether the node recorded any verdict.
func (v NodeVerdict) IsRecorded() bool { return v.lastChange != 0 }

// GetLastChange returns the time of the node's last verdict.
func (v NodeVerdict) GetLastChange() history.Time { return history.Time(v.lastChange >> 2) }

// GetFinalStatus returns the node's last verdict.
func (v NodeVerdict) GetFinalStatus() history.Status { return history.Status(v.lastChange & 3) }

// GetLatency returns the time from start until the node first reported status,
// which is StatusAvailable or StatusRejected. It is infinite unless status is
// also the final verdict, and zero if the verdict preceded start.
func (v NodeVerdict) GetLatency(status history.Status, start history.Time) Milliseconds {
	if v.GetFinalStatus() != status {
		return infinite
	}
	reached := v.FirstAvailable
	if status == history.StatusRejected {
		reached = v.FirstRejected
	}
	return ToMilliseconds(max(0, reached.Sub(start)))
}

func (v *NodeVerdict) addChange(status history.Status, time history.Time) {
	v.lastChange = max(v.lastChange, int64(time)<<2|int64(status))
	switch status {
	case history.StatusAvailable:
		v.FirstAvailable = getEarliest(v.FirstAvailable, time)
	case history.StatusRejected:
		v.FirstRejected = getEarliest(v.FirstRejected, time)
	}
}

// getEarliest returns the earlier of two times, ignoring one that is not set.
func getEarliest(a, b history.Time) history.Time {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}

// headerVerdicts holds what light nodes said about one header.
type headerVerdicts struct {
	height           uint64
	firstSeen        history.Time
	changeCount      int
	anyNode          NodeVerdict    // the changes of all nodes together
	nodes            []NodeVerdict  // by Light.index; may be shorter than Tally.lights
	reasons          map[string]int // changes to "unknown", by reason
	rejectionReasons map[string]int
}

func (h *headerVerdicts) addChange(light *Light, status history.Status, time history.Time) {
	if missing := light.index + 1 - len(h.nodes); missing > 0 {
		h.nodes = append(h.nodes, make([]NodeVerdict, missing)...)
	}
	h.nodes[light.index].addChange(status, time)
	h.anyNode.addChange(status, time)
	h.firstSeen = getEarliest(h.firstSeen, time)
	h.changeCount++
}

func countReason(counts map[string]int, reason string, count int) {
	if _, found := counts[reason]; !found && reason != "" && len(counts) >= maxReasonCount {
		reason = "other"
	}
	counts[reason] += count
}

// Observation joins one header's submission with the verdicts on it. For an
// external header, Scheduled is when it reached the producer, or else when a light node first reported on it.
type Observation struct {
	history.Submission
	External bool
	Released history.Time // zero unless the block was released late
	// FirstAvailable and FirstRejected are the earliest such verdicts of any
	// node, or zero.
	FirstAvailable, FirstRejected history.Time

	verdicts *headerVerdicts
	// lacksSubmissionTime means that Scheduled is the time of the first verdict.
	lacksSubmissionTime bool
}

// GetVerdict returns what light said about the header.
func (o *Observation) GetVerdict(light *Light) NodeVerdict {
	if light.index >= len(o.verdicts.nodes) {
		return NodeVerdict{}
	}
	return o.verdicts.nodes[light.index]
}

// GetExpectedStatus returns the verdict that every light node should reach, or
// StatusUnknown if none is owed.
func (o *Observation) GetExpectedStatus() history.Status {
	switch {
	case o.Expected == history.ExpectRejected:
		return history.StatusRejected
	case o.Expected == history.ExpectAvailable, o.Released != 0 && o.Expected != history.ExpectNeverAvailable,
		o.External && o.FirstAvailable != 0:
		return history.StatusAvailable
	}
	return history.StatusUnknown
}

// IsHonest reports whether the producer followed the protocol for a submitted block, whatever its label.
func (o *Observation) IsHonest() bool { return o.Honest || !o.IsLabeled() }

// IsLabeled reports whether Behavior names an attack, a fault or an external origin.
func (o *Observation) IsLabeled() bool { return o.Behavior != history.BehaviorHonest }

// IsCertified reports whether the producer or any light node saw a certificate.
func (o *Observation) IsCertified() bool { return o.Certified != 0 || o.FirstAvailable != 0 }

// appendLatencies appends, for each online light node, the time from the
// scheduled submission to status. Without a submission time it appends nothing.
func (o *Observation) appendLatencies(latencies []Milliseconds, lights []*Light, status history.Status) []Milliseconds {
	for _, light := range lights {
		if !o.lacksSubmissionTime && light.IsOnline(o.Scheduled, OnlineWindow) {
			latencies = append(latencies, o.GetVerdict(light).GetLatency(status, o.Scheduled))
		}
	}
	return latencies
}

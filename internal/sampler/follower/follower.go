// Package follower is a light node across epochs. It verifies the links between them, runs one sampler.Sampler
// for each epoch in which the node has work, and merges their answers. Like a Sampler, it performs no I/O
// except for reading the store. docs/protocol.md describes its rules.
package follower

import (
	"fmt"
	"time"

	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/sampler"
	"github.com/baltra/dasnet/internal/sampler/connections"
	"github.com/baltra/dasnet/internal/sampler/step"
)

// Config holds the dependencies of a Follower.
type Config struct {
	// Config is the template of each epoch's Sampler. Its Network is the root epoch, with the links of its file.
	sampler.Config
	// TrustPeriod is how long the node relies on its newest epoch without a confirmation that it is still the newest.
	TrustPeriod time.Duration
	// CheckedAt is when the network file was known to be current. If it is zero, that is when the store first saw it.
	CheckedAt time.Time
}

// Relay names a relay in one epoch.
type Relay struct {
	Epoch uint32
	Index int
}

// EpochActions is what the caller does to its connections of one epoch.
type EpochActions struct {
	Epoch uint32
	connections.Actions
}

// Output lists the actions that the caller performs, in the order of the fields.
type Output struct {
	// Chain holds the epochs that the node has verified.
	Chain *epoch.Chain
	// Actions is valid until the next call of Advance or Suspend.
	Actions []EpochActions
	// LinkSources holds the relays to ask for the links after Chain.Latest(). The caller passes each to HandleLink.
	LinkSources []Relay
	Writes      []sampler.Write
	Verdicts    []sampler.Verdict
	// UnwrittenVerdicts holds the final Verdicts whose records are among Writes.
	UnwrittenVerdicts []sampler.Verdict
	// TickDelay is the longest time until the next call to Advance.
	TickDelay time.Duration
}

// Follower is not safe for concurrent use. Advance must follow each method that changes it.
type Follower struct {
	config Config
	chain  *epoch.Chain
	// epochs has one element for each network of chain, except the last ones while the store fails.
	epochs     []*epochState
	isOnDemand bool
	now        time.Time
	// output collects the actions of the next Advance. actionBuffer is the array of its Actions.
	output       Output
	actionBuffer []EpochActions
	// isSuspended is set from Suspend until Advance.
	isSuspended bool

	links    linkSearch
	requests []request
	trust    trustState
}

// New returns a Follower that continues from the contents of config.Store.
func New(config Config) (*Follower, error) {
	chain, err := epoch.NewChain(config.Network)
	if err != nil {
		return nil, fmt.Errorf("network file: %w", err)
	}
	f := &Follower{config: config, chain: chain}
	if err = f.loadChain(); err == nil {
		err = f.loadEpochs()
	}
	if err != nil {
		return nil, fmt.Errorf("load light node store: %w", err)
	}
	f.loadTrust()
	return f, nil
}

// findSampler returns nil unless the node runs the epoch of relay and may process its input.
func (f *Follower) findSampler(now time.Time, relay Relay) *sampler.Sampler {
	if f.now = now; f.isTrustExpired() {
		return nil
	}
	return f.epochs[relay.Epoch-f.chain.Root().Epoch].sampler
}

// HandleData processes one lightlink message from relay, and overwrites data.
func (f *Follower) HandleData(now time.Time, relay Relay, data []byte) {
	if s := f.findSampler(now, relay); s != nil {
		s.HandleData(now, relay.Index, data)
	}
}

// HandleDisconnect processes a failed dial or a closed connection.
func (f *Follower) HandleDisconnect(now time.Time, relay Relay) {
	if s := f.findSampler(now, relay); s != nil {
		s.HandleDisconnect(now, relay.Index)
	}
}

// HandleBusy follows HandleDisconnect if relay has asked the node to dial again after retryDelay.
func (f *Follower) HandleBusy(relay Relay, retryDelay time.Duration) {
	if s := f.findSampler(f.now, relay); s != nil {
		s.HandleBusy(relay.Index, retryDelay)
	}
}

// HandleUpdateRequired follows HandleDisconnect if most relays of the epoch of relay have refused the node's link version.
func (f *Follower) HandleUpdateRequired(relay Relay) {
	if s := f.findSampler(f.now, relay); s != nil {
		s.HandleUpdateRequired()
	}
}

// Advance applies the timeouts that have passed at now, and returns the accumulated actions.
func (f *Follower) Advance(now time.Time) Output {
	f.now, f.output.TickDelay = now, step.SuspensionGap/3
	if f.isTrustExpired() {
		if !f.isSuspended {
			f.config.Logger.Error("the node has stopped sampling", "error", f.newTrustError())
		}
		f.suspendSamplers()
		return f.takeOutput()
	}
	f.isSuspended = false
	f.forwardRequests()
	f.updateEpochs()
	for _, e := range f.epochs {
		if e.sampler != nil && e.phase != phaseWaiting {
			output := e.sampler.Advance(now)
			f.addOutput(e, output)
			f.scheduleTick(now.Add(output.TickDelay))
		}
	}
	f.searchLinks()
	f.renewTrust()
	return f.takeOutput()
}

// Suspend closes every connection. The next call to Advance connects again.
func (f *Follower) Suspend() Output {
	f.isSuspended = false
	f.suspendSamplers()
	return f.takeOutput()
}

func (f *Follower) suspendSamplers() {
	if f.isSuspended {
		return
	}
	f.isSuspended = true
	for _, e := range f.epochs {
		if e.settledAt, e.abandonAt = (time.Time{}), (time.Time{}); e.sampler != nil {
			f.addOutput(e, e.sampler.Suspend())
		}
	}
}

func (f *Follower) addOutput(e *epochState, output sampler.Output) {
	f.actionBuffer = append(f.actionBuffer, EpochActions{e.network.Epoch, output.Actions})
	f.output.Writes = e.store.appendWrites(f.output.Writes, output.Writes)
	f.output.Verdicts = append(f.output.Verdicts, output.Verdicts...)
	f.output.UnwrittenVerdicts = append(f.output.UnwrittenVerdicts, output.ListUnwrittenVerdicts()...)
}

func (f *Follower) takeOutput() (output Output) {
	output, f.output = f.output, Output{}
	output.Chain, output.Actions, f.actionBuffer = f.chain, f.actionBuffer, f.actionBuffer[:0]
	return output
}

// scheduleTick makes a step run at or before deadline, unless that has passed.
func (f *Follower) scheduleTick(deadline time.Time) {
	if deadline.After(f.now) {
		f.output.TickDelay = min(f.output.TickDelay, deadline.Sub(f.now))
	}
}

func (f *Follower) hasPassed(deadline time.Time) bool { return !f.now.Before(deadline) }

func (f *Follower) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(f.config.Random.Int64N(int64(limit) + 1))
}

// listFollowed returns the samplers that the user's choice of mode applies to.
func (f *Follower) listFollowed() (followed []*sampler.Sampler) {
	for _, e := range f.epochs {
		if e.isFollowed() {
			followed = append(followed, e.sampler)
		}
	}
	return followed
}

// SkipBacklog gives up on the heights that the node has missed. They stay unknown.
func (f *Follower) SkipBacklog() {
	f.getLatest().isContinued = false
	for _, s := range f.listFollowed() {
		s.SkipBacklog()
	}
}

// SetOnDemand selects whether the node samples only requested blocks.
func (f *Follower) SetOnDemand(isOnDemand bool) {
	if f.isOnDemand = isOnDemand; isOnDemand {
		f.getLatest().isContinued = false
	}
	for _, s := range f.listFollowed() {
		s.SetOnDemand(isOnDemand)
	}
}

// IsOnDemand returns the mode that SetOnDemand selected.
func (f *Follower) IsOnDemand() bool { return f.isOnDemand }

// IsIdle reports whether the node needs no connection.
func (f *Follower) IsIdle() bool {
	for _, e := range f.epochs {
		if e.sampler != nil && !e.sampler.IsIdle() {
			return false
		}
	}
	return true
}

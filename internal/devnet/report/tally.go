package report

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
)

// inFlightWindow is how long before an interruption a block may be scheduled
// and still be excused for missing verdicts.
const inFlightWindow = 10 * time.Second

// BlockKey identifies a submitted header by sequence and variant, and an external one by hash.
type BlockKey struct {
	sequence, variant int
	externalHeader    history.Hash
}

// externalSequence is the Sequence of every external header.
const externalSequence = -1

func newBlockKey(sequence, variant int, header history.Hash) BlockKey {
	if sequence == externalSequence {
		return BlockKey{sequence: sequence, externalHeader: header}
	}
	return BlockKey{sequence: sequence, variant: variant}
}

// GetKey returns an identifier that stays the same while the block's other fields change.
func (b Block) GetKey() BlockKey { return newBlockKey(b.Sequence, b.Variant, b.HeaderHash) }

// Tally accumulates events in any order and summarizes them per block. The live
// output, the dashboard, the report and the checker all read from it. It holds
// 24 bytes per light node and header, and is safe for concurrent use.
type Tally struct {
	mutex        sync.Mutex
	run          history.Run
	ready        history.Ready
	end          history.End
	lights       []*Light
	lightsByID   map[history.LightID]*Light
	submissions  map[BlockKey]history.Submission
	verdicts     map[history.Hash]*headerVerdicts
	externals    map[history.Hash]history.ExternalHeader
	releases     map[history.Hash]history.Time
	destroyed    map[history.Hash]history.Time
	rebuilds     map[history.Hash][]history.Rebuild
	hopsByHeight map[uint64][]history.Hop
	summaries    map[BlockKey]cachedBlock
}

// cachedBlock is valid while its header has changeCount verdict changes.
type cachedBlock struct {
	block       Block
	scheduled   history.Time
	changeCount int
}

// NewTally returns an empty Tally.
func NewTally() *Tally {
	return &Tally{
		lightsByID:   make(map[history.LightID]*Light),
		submissions:  make(map[BlockKey]history.Submission),
		verdicts:     make(map[history.Hash]*headerVerdicts),
		externals:    make(map[history.Hash]history.ExternalHeader),
		releases:     make(map[history.Hash]history.Time),
		destroyed:    make(map[history.Hash]history.Time),
		rebuilds:     make(map[history.Hash][]history.Rebuild),
		hopsByHeight: make(map[uint64][]history.Hop),
		summaries:    make(map[BlockKey]cachedBlock),
	}
}

// Add accumulates events. It ignores those that do not concern blocks.
func (t *Tally) Add(events ...history.Event) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, event := range events {
		switch event := event.(type) {
		case history.VerdictBatch:
			t.addVerdicts(event)
		case history.Presence:
			t.addPresence(event)
		case history.Refusal:
			t.addRefusal(event)
		case history.Submission:
			key := BlockKey{sequence: event.Sequence, variant: event.Variant}
			t.submissions[key] = t.submissions[key].Merge(event)
			delete(t.summaries, key)
		case history.ExternalHeader:
			event.Submitted = getEarliest(event.Submitted, t.externals[event.Header].Submitted)
			t.externals[event.Header] = event
			delete(t.summaries, newBlockKey(externalSequence, 0, event.Header))
		case history.Hop:
			t.hopsByHeight[event.Height] = append(t.hopsByHeight[event.Height], event)
		case history.Run:
			t.run = event
		case history.Ready:
			t.ready = event
		case history.End:
			t.addEnd(event)
		case history.Release:
			t.releases[event.Header] = getEarliest(t.releases[event.Header], event.Time)
			clear(t.summaries)
		case history.Destruction:
			t.destroyed[event.Header] = max(t.destroyed[event.Header], event.Time)
			clear(t.summaries)
		case history.Rebuild:
			t.rebuilds[event.Header] = append(t.rebuilds[event.Header], event)
			clear(t.summaries)
		}
	}
}

func (t *Tally) getLight(id history.LightID) *Light {
	light := t.lightsByID[id]
	if light == nil {
		light = &Light{ID: id, index: len(t.lights)}
		t.lights, t.lightsByID[id] = append(t.lights, light), light
	}
	return light
}

func (t *Tally) addVerdicts(batch history.VerdictBatch) {
	if batch.Header.IsZero() && batch.Status == history.StatusUnknown {
		return // The nodes know no header for this height.
	}
	verdicts := t.verdicts[batch.Header]
	if verdicts == nil {
		verdicts = &headerVerdicts{
			height: batch.Height, nodes: make([]NodeVerdict, len(t.lights)), reasons: make(map[string]int),
			rejectionReasons: make(map[string]int),
		}
		t.verdicts[batch.Header] = verdicts
	}
	for index, id := range batch.Lights {
		verdicts.addChange(t.getLight(id), batch.Status, batch.Times[index])
	}
	switch batch.Status {
	case history.StatusUnknown:
		countReason(verdicts.reasons, batch.Reason, len(batch.Lights))
	case history.StatusRejected:
		countReason(verdicts.rejectionReasons, batch.Reason, len(batch.Lights))
	}
}

func (t *Tally) addPresence(presence history.Presence) {
	for _, id := range presence.Lights {
		light := t.getLight(id)
		light.addTransition(transition{presence.Time, presence.Online})
		light.updateSessions(t.end.Time)
	}
	for key, cached := range t.summaries {
		if presence.Time <= cached.scheduled.Add(OnlineWindow) {
			delete(t.summaries, key)
		}
	}
}

func (t *Tally) addRefusal(refusal history.Refusal) {
	for _, id := range refusal.Lights {
		light := t.getLight(id)
		light.LastRefused = max(light.LastRefused, refusal.Time)
		light.updateSessions(t.end.Time)
	}
	clear(t.summaries)
}

// addEnd keeps the earliest End, in case every host records one.
func (t *Tally) addEnd(end history.End) {
	if t.end.Time != 0 && t.end.Time <= end.Time {
		return
	}
	t.end = end
	for _, light := range t.lights {
		light.updateSessions(end.Time)
	}
	clear(t.summaries)
}

// GetRun returns the description of the run, or its zero value.
func (t *Tally) GetRun() history.Run {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.run
}

// GetBlock returns the current summary of one submitted header.
func (t *Tally) GetBlock(sequence, variant int) (Block, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	submission, found := t.submissions[BlockKey{sequence: sequence, variant: variant}]
	if !found {
		return Block{}, false
	}
	return t.getSummary(t.observe(submission)), true
}

// ListBlocks returns the summaries of the last lastCount headers in scheduled
// order, or of all if lastCount is 0.
func (t *Tally) ListBlocks(lastCount int) []Block {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	observations := t.listObservations()
	if lastCount > 0 {
		observations = observations[max(0, len(observations)-lastCount):]
	}
	blocks := make([]Block, len(observations))
	for index, observation := range observations {
		blocks[index] = t.getSummary(observation)
	}
	return blocks
}

// HasBacklog reports whether a running light node lacks the expected verdict on
// a retained block that was scheduled after the node's first start.
func (t *Tally) HasBacklog() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := history.Now()
	return slices.ContainsFunc(t.listObservations(), func(observation *Observation) bool {
		expected := observation.GetExpectedStatus()
		if expected == history.StatusUnknown || !observation.IsRetained(now, t.run.Retention) {
			return false
		}
		return slices.ContainsFunc(t.lights, func(light *Light) bool {
			return observation.GetVerdict(light).GetFinalStatus() != expected && light.IsOnline(now, 0) && light.Sessions[0].Start <= observation.Scheduled
		})
	})
}

// ListOnlineLights returns the light nodes that are running according to the events so far.
func (t *Tally) ListOnlineLights() []history.LightID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var online []history.LightID
	for _, light := range t.lights {
		if light.IsOnline(Forever, 0) {
			online = append(online, light.ID)
		}
	}
	return online
}

// ListReporters returns the light nodes that recorded any verdict on a header.
func (t *Tally) ListReporters(header history.Hash) []history.LightID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	observation := t.observe(history.Submission{Header: header})
	var reporters []history.LightID
	for _, light := range t.lights {
		if observation.GetVerdict(light).IsRecorded() {
			reporters = append(reporters, light.ID)
		}
	}
	return reporters
}

// ListPhases returns the stages that the block with header has reached so far.
func (t *Tally) ListPhases(header history.Hash) []Phase {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, observation := range t.listObservations() {
		if observation.Header == header && !observation.lacksSubmissionTime {
			hops := slices.SortedFunc(slices.Values(t.hopsByHeight[observation.Height]), func(a, b history.Hop) int { return cmp.Compare(a.Time, b.Time) })
			return summarizePhases([]blockPhases{measureBlockPhases(observation, hops, t.lights)})
		}
	}
	return []Phase{}
}

// ListObservations returns every header, in the order of ListBlocks, and every
// light node. The results are valid until the next Add.
func (t *Tally) ListObservations() ([]*Observation, []*Light) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.listObservations(), t.lights
}

func (t *Tally) listObservations() []*Observation {
	var observations []*Observation
	submitted := make(map[history.Hash]bool, len(t.submissions))
	// While the run lasts, verdicts may arrive before the reply that names the
	// header of a pending submission. Such a header is not yet external.
	firstPending := Forever
	for _, submission := range t.submissions {
		observations = append(observations, t.observe(submission))
		submitted[submission.Header] = true
		if t.end.Time == 0 && submission.Header.IsZero() && submission.Error == "" {
			firstPending = min(firstPending, submission.Scheduled)
		}
	}
	for hash, verdicts := range t.verdicts {
		concluded := verdicts.anyNode.FirstAvailable != 0 || verdicts.anyNode.FirstRejected != 0
		if submitted[hash] || verdicts.height <= t.ready.ResumedHeight || verdicts.firstSeen >= firstPending || (!concluded && !t.run.ExternalBlocks) {
			continue
		}
		described := t.externals[hash]
		external := t.observe(history.Submission{
			Sequence: externalSequence, Behavior: BehaviorExternal, Height: verdicts.height, Header: hash,
			Scheduled: getEarliest(described.Submitted, verdicts.firstSeen), Size: described.Size,
		})
		external.External = true
		external.lacksSubmissionTime = external.Scheduled != described.Submitted
		observations = append(observations, external)
	}
	slices.SortFunc(observations, func(a, b *Observation) int {
		return cmp.Or(cmp.Compare(a.Scheduled, b.Scheduled), a.Sequence-b.Sequence, a.Variant-b.Variant,
			cmp.Compare(a.Height, b.Height), slices.Compare(a.Header[:], b.Header[:]))
	})
	return observations
}

func (t *Tally) observe(submission history.Submission) *Observation {
	verdicts := t.verdicts[submission.Header]
	if verdicts == nil {
		verdicts = &headerVerdicts{}
	}
	return &Observation{
		Submission: submission, Released: t.releases[submission.Header], verdicts: verdicts,
		FirstAvailable: verdicts.anyNode.FirstAvailable, FirstRejected: verdicts.anyNode.FirstRejected,
	}
}

func (t *Tally) getSummary(observation *Observation) Block {
	key := newBlockKey(observation.Sequence, observation.Variant, observation.Header)
	cached, found := t.summaries[key]
	if !found || cached.changeCount != observation.verdicts.changeCount {
		cached = cachedBlock{t.summarize(observation), observation.Scheduled, observation.verdicts.changeCount}
		t.summaries[key] = cached
	}
	return cached.block
}

package swarm

import (
	"context"
	"sync"

	"github.com/baltra/dasnet/internal/devnet/adversary"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/light"
)

var recordedStatuses = map[light.Status]history.Status{
	light.StatusUnknown:   history.StatusUnknown,
	light.StatusAvailable: history.StatusAvailable,
	light.StatusRejected:  history.StatusRejected,
}

// member is one light index of the scenario, across restarts of its node.
type member struct {
	scenario.Node
	swarm       *swarm
	isMalicious bool
	state       scenario.NodeState
	dialer      dialer
	// lastEventDone is closed once the latest dispatched event has been applied. It is nil before the first.
	lastEventDone chan struct{}

	store      *store          // nil if empty
	snapshot   storeContent    // nil if empty
	node       *light.Node     // nil unless an honest node is running or paused
	nodeID     history.LightID // of node; state may already name its successor
	stopAttack func()          // nil unless a malicious node is running
	// availableHeaders holds the recent "available" verdicts that store must contain, oldest
	// first. While node runs, only its OnVerdict uses them.
	availableHeaders []availableHeader
}

type availableHeader struct {
	hash       light.Hash
	reportedAt history.Time
}

func (m *member) isOnline() bool { return m.state.Running && !m.state.Paused }

func (m *member) getID() history.LightID {
	return m.swarm.Plan.Timeline.GetLightID(m.Index, m.state.Generation)
}

// applyEvent executes all of event except a start or a resumption, which activateNode does.
func (m *member) applyEvent(event scenario.Event) {
	m.state = m.state.Apply(event)
	if event.StopsNode() || m.state.Paused && m.isMalicious {
		m.stopNode()
	}
	switch {
	case event.Action == scenario.ActionPause && m.node != nil:
		m.node.Pause()
	case event.Action == scenario.ActionSnapshot:
		m.snapshot = m.store.copyContent()
	case event.ErasesData():
		m.store.clear()
		m.store, m.snapshot = nil, nil
		m.availableHeaders = nil
	case event.Disk == scenario.DiskOld:
		m.store.clear()
		if err := m.createStore(m.snapshot); err != nil {
			m.swarm.recordFailure(m, err)
		}
		m.availableHeaders = nil
	}
	m.dialer.changeAddress(m.state.AddressChangeCount)
}

// createStore leaves the member without a store if content is nil.
func (m *member) createStore(content storeContent) (err error) {
	if m.store = nil; content != nil {
		m.store, err = newStore(&m.swarm.usage, content)
	}
	return err
}

// activateNode starts or resumes the node if the scenario lets it run.
func (m *member) activateNode() {
	switch {
	case !m.isOnline() || m.stopAttack != nil:
	case m.isMalicious:
		m.startAttack()
	case m.node != nil:
		m.node.Resume()
	default:
		if err := m.startNode(); err != nil {
			m.swarm.recordFailure(m, err)
		}
	}
}

func (m *member) startNode() (err error) {
	s, id := m.swarm, m.getID()
	m.nodeID = id
	if m.store == nil {
		if err := m.createStore(newStoreContent(s.Plan.DeriveLightSecret(id))); err != nil {
			return err
		}
	}
	m.node, err = light.Start(light.Config{
		Network:   s.network,
		Store:     m.store,
		Dial:      s.traffic.WrapDial(m.newDialFunc()),
		Now:       s.injector.GetEndpoint(m.Node).Now,
		Logger:    s.logger.With("light", id),
		OnVerdict: m.recordVerdict,
	})
	if err == nil {
		s.progress.addStart(id)
		s.runningNodes.Store(id, m.node)
	}
	return err
}

func (m *member) recordVerdict(verdict light.Verdict) {
	m.swarm.recorder.RecordVerdict(history.Verdict{
		Light: m.nodeID, Height: verdict.Height, Header: history.Hash(verdict.HeaderHash),
		Status: recordedStatuses[verdict.Status], Reason: verdict.Reason,
	})
	m.swarm.progress.addVerdict(verdict)
	if verdict.Status == light.StatusAvailable {
		m.pruneAvailableHeaders()
		m.availableHeaders = append(m.availableHeaders, availableHeader{verdict.HeaderHash, history.Now()})
	}
}

// pruneAvailableHeaders drops the verdicts that the node may soon delete in its own pruning.
func (m *member) pruneAvailableHeaders() {
	cutoff := history.Now().Add(-m.swarm.getRetention() / 2)
	for len(m.availableHeaders) > 0 && m.availableHeaders[0].reportedAt < cutoff {
		m.availableHeaders = m.availableHeaders[1:]
	}
}

// recordLostVerdicts asks the closed node again for each of its recent "available" verdicts.
func (m *member) recordLostVerdicts() {
	m.pruneAvailableHeaders()
	lost := history.LostVerdicts{Light: m.nodeID}
	for _, header := range m.availableHeaders {
		if m.node.GetHeaderVerdict(header.hash).Status == light.StatusUnknown {
			lost.Headers = append(lost.Headers, history.Hash(header.hash))
		}
	}
	if len(lost.Headers) > 0 {
		m.swarm.recorder.Record(lost)
	}
}

func (m *member) startAttack() {
	ctx, cancel := context.WithCancel(context.Background())
	dial := m.newDialFunc()
	var attack sync.WaitGroup
	attack.Go(func() { adversary.RunClient(ctx, m.swarm.Plan.Timeline, m.swarm.network, m.Index, dial) })
	m.stopAttack = func() {
		cancel()
		attack.Wait()
	}
}

func (m *member) stopNode() {
	if m.node != nil {
		m.swarm.runningNodes.Delete(m.nodeID)
		m.node.Close()
		m.recordLostVerdicts()
	}
	if m.stopAttack != nil {
		m.stopAttack()
	}
	m.node, m.stopAttack = nil, nil
}

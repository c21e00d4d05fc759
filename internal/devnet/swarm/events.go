package swarm

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/devnet/conditions"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/scenario"
)

// maxConcurrency bounds the nodes that execute an event at one time.
const maxConcurrency = 192

func (s *swarm) createMembers() error {
	restartCount, err := countRestart(filepath.Join(s.DataDirectory, "start-count"))
	if err != nil {
		return err
	}
	timeline := s.Plan.Timeline
	nodes := make([]scenario.Node, s.share.LightCount)
	for index := range nodes {
		nodes[index] = scenario.Node{Role: scenario.RoleLight, Index: s.share.FirstLight + index}
	}
	s.injector = conditions.NewPlanInjector(s.Plan, s.network, nodes...)
	for _, node := range nodes {
		s.members = append(s.members, &member{Node: node, swarm: s, isMalicious: timeline.IsMalicious(node), state: timeline.GetInitialState(node)})
	}
	// A restarted process has lost its stores, so its nodes skip every
	// generation, and so every ID, that its predecessors can have used.
	for _, m := range s.members {
		m.state.Generation = restartCount
	}
	for _, event := range timeline.Events {
		for _, m := range s.selectMembers(event) {
			if event.ErasesData() {
				m.state.Generation += restartCount
			}
		}
	}
	return nil
}

// countRestart increments the counter in the file at path and returns its previous value.
func countRestart(path string) (count int, err error) {
	content, err := os.ReadFile(path)
	if err == nil {
		count, err = strconv.Atoi(string(content))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("read %s: %w", path, err)
	}
	return count, atomicfile.Write(path, []byte(strconv.Itoa(count+1)), 0o600)
}

func (s *swarm) selectMembers(event scenario.Event) (selected []*member) {
	indices := event.Nodes[scenario.RoleLight]
	first, _ := slices.BinarySearch(indices, s.share.FirstLight)
	end, _ := slices.BinarySearch(indices, s.share.FirstLight+s.share.LightCount)
	for _, lightIndex := range indices[first:end] {
		selected = append(selected, s.members[lightIndex-s.share.FirstLight])
	}
	return selected
}

// dispatchEvent orders event only after the earlier events of its own members. Stopping
// a node is slow in a busy process, so in a single order churn would fall behind the timeline.
func (s *swarm) dispatchEvent(event scenario.Event) {
	s.injector.Apply(event)
	done, predecessors := make(chan struct{}), map[chan struct{}]bool{}
	for _, m := range s.selectMembers(event) {
		if m.lastEventDone != nil {
			predecessors[m.lastEventDone] = true
		}
		m.lastEventDone = done
	}
	s.runningEvents.Go(func() {
		defer close(done)
		for predecessor := range predecessors {
			<-predecessor
		}
		s.applyEvent(event)
	})
}

// applyEvent executes event on its members. Before startMembers it only updates their states.
func (s *swarm) applyEvent(event scenario.Event) {
	members := s.selectMembers(event)
	onlineBefore := listOnlineIDs(members)
	// A node stops sampling when Close begins, which in a busy process is seconds before it returns.
	if s.isStarted && (event.StopsNode() || event.Action == scenario.ActionPause) {
		s.recordPresence(history.Presence{Lights: onlineBefore})
		onlineBefore = nil
	}
	forEachMember(members, func(m *member) { m.applyEvent(event) })
	if !s.isStarted {
		return
	}
	if online := listOnlineIDs(members); !slices.Equal(online, onlineBefore) {
		s.recordPresence(history.Presence{Lights: online, Online: true, OldStore: event.Disk == scenario.DiskOld})
	}
	forEachMember(members, (*member).activateNode)
}

// listOnlineIDs returns the IDs of the honest members that the scenario lets run.
func listOnlineIDs(members []*member) (ids []history.LightID) {
	for _, m := range members {
		if m.isOnline() && !m.isMalicious {
			ids = append(ids, m.getID())
		}
	}
	return ids
}

func forEachMember(members []*member, visit func(*member)) {
	var group errgroup.Group
	group.SetLimit(maxConcurrency)
	for _, m := range members {
		group.Go(func() error { visit(m); return nil })
	}
	_ = group.Wait() // No task returns an error.
}

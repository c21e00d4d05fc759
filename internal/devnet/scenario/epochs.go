package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// FirstEpoch is the number of a devnet's root epoch.
const FirstEpoch = 1

// maxAgreementBlockCount is the number of blocks that may be certified while storage nodes agree on a link.
const maxAgreementBlockCount = 4

// serverRoles are in the order of a roster.
var serverRoles = []Role{RoleProducer, RoleStorage, RoleRelay}

// TransitionSpec is a [[transition]] table: one change of the members.
type TransitionSpec struct {
	At         Duration `toml:"at"`
	AfterBlock int      `toml:"after_block"`
	// LeadHeights is the notice, by default epoch.DefaultLeadHeights.
	LeadHeights int `toml:"lead"`
	// Replace and Remove take the members that have served longest. A fraction of Replace is rounded up.
	Replace map[Role]Fraction `toml:"replace"`
	Add     map[Role]int      `toml:"add"`
	Remove  map[Role]int      `toml:"remove"`
	// Attacks lists the other proposals that the storage nodes get.
	Attacks []history.ProposalKind `toml:"attacks"`
}

// Transition is a compiled TransitionSpec.
type Transition struct {
	At          Duration `json:"at"`
	LeadHeights int      `json:"lead"`
	// Members are those of the epoch that the transition starts. Their order is that of its roster.
	Members NodeSet                `json:"members"`
	Attacks []history.ProposalKind `json:"attacks,omitempty"`
}

// GetLastEpoch returns the epoch that the last transition starts, or FirstEpoch.
func (timeline *Timeline) GetLastEpoch() uint32 {
	return FirstEpoch + uint32(len(timeline.Transitions))
}

// GetMembers returns the servers of an epoch from FirstEpoch to GetLastEpoch.
func (timeline *Timeline) GetMembers(epochNumber uint32) NodeSet {
	if epochNumber > FirstEpoch {
		return timeline.Transitions[epochNumber-FirstEpoch-1].Members
	}
	members := NodeSet{}
	for _, role := range serverRoles {
		for index := range timeline.Network.CountNodes(role) {
			members[role] = append(members[role], index)
		}
	}
	return members
}

// CountNodes returns the number of nodes of role in all epochs. Those that transitions add follow the first epoch's.
func (timeline *Timeline) CountNodes(role Role) int {
	count := timeline.Network.CountNodes(role)
	for _, transition := range timeline.Transitions {
		count = max(count, slices.Max(append([]int{-1}, transition.Members[role]...))+1)
	}
	return count
}

// IsJoining reports whether node is a server that only a transition makes a member.
func (timeline *Timeline) IsJoining(node Node) bool {
	return node.Index >= timeline.Network.CountNodes(node.Role)
}

func (timeline *Timeline) addTransition(spec TransitionSpec) error {
	at, err := timeline.resolveStart(Schedule{At: spec.At, AfterBlock: spec.AfterBlock})
	added := Transition{At: at, LeadHeights: cmp.Or(spec.LeadHeights, epoch.DefaultLeadHeights), Members: NodeSet{}, Attacks: spec.Attacks}
	if err = cmp.Or(err, spec.validate(len(timeline.Transitions)), checkRange("lead", added.LeadHeights, 1, epoch.MaxLeadHeights)); err != nil {
		return err
	}
	if count := len(timeline.Transitions); count > 0 && at < timeline.Transitions[count-1].At {
		return errors.New("transitions must be in time order")
	}
	for role, outgoing := range timeline.GetMembers(timeline.GetLastEpoch()) {
		replacedCount, err := spec.Replace[role].computeCount(len(outgoing), "up")
		minCount, maxCount := minServerCount, maxServerCount
		if role == RoleProducer {
			minCount, maxCount = 1, roster.MaxProducerCount
		}
		if err := cmp.Or(err,
			checkRange("replace."+string(role), spec.Replace[role], 0, 1),
			checkRange("add."+string(role), spec.Add[role], 0, maxCount),
			checkRange("remove."+string(role), spec.Remove[role], 0, len(outgoing)-replacedCount),
			checkRange("the resulting count of role "+string(role), len(outgoing)+spec.Add[role]-spec.Remove[role], minCount, maxCount),
		); err != nil {
			return err
		}
		added.Members[role] = slices.Clone(outgoing[replacedCount+spec.Remove[role]:])
		for offset := range replacedCount + spec.Add[role] {
			added.Members[role] = append(added.Members[role], timeline.CountNodes(role)+offset)
		}
	}
	timeline.Transitions, timeline.End = append(timeline.Transitions, added), max(timeline.End, at)
	return nil
}

func (spec TransitionSpec) validate(earlierCount int) error {
	for _, role := range slices.Concat(slices.Collect(maps.Keys(spec.Replace)), slices.Collect(maps.Keys(spec.Add)), slices.Collect(maps.Keys(spec.Remove))) {
		if !slices.Contains(serverRoles, role) {
			return fmt.Errorf("unknown role %q, expected one of %v", role, serverRoles)
		}
	}
	for _, kind := range spec.Attacks {
		if !slices.Contains(history.ProposalAttacks, kind) {
			return fmt.Errorf("unknown attack %q, expected one of %v", kind, history.ProposalAttacks)
		} else if kind == history.ProposalReplayed && earlierCount == 0 {
			return fmt.Errorf("attack %q needs an earlier transition", kind)
		}
	}
	return nil
}

// listSelectable returns the indices from which spec selects: the light nodes, or the servers of its epoch.
func (timeline *Timeline) listSelectable(spec GroupSpec) ([]int, error) {
	if spec.Role != RoleLight && (spec.Epoch != 0 || spec.Fraction != 0 || spec.Count != 0) {
		epochNumber := cmp.Or(spec.Epoch, FirstEpoch)
		if err := checkRange("epoch", epochNumber, FirstEpoch, timeline.GetLastEpoch()); err != nil {
			return nil, err
		}
		return timeline.GetMembers(epochNumber)[spec.Role], nil
	} else if spec.Epoch != 0 {
		return nil, fmt.Errorf("epoch applies to servers, but the role is %q", spec.Role)
	}
	indices := make([]int, timeline.CountNodes(spec.Role))
	for index := range indices {
		indices[index] = index
	}
	return indices, nil
}

// limitShareOfOtherEpochs drops the candidates with which a group would exceed its fraction of the members of any epoch.
// The promises on a retained block assume the fault bounds of its own epoch.
func (timeline *Timeline) limitShareOfOtherEpochs(spec GroupSpec, candidates []int) []int {
	if len(timeline.Transitions) == 0 || spec.Role == RoleLight {
		return candidates
	}
	var epochs [][]int
	var freeCounts []int
	for epochNumber := uint32(FirstEpoch); epochNumber <= timeline.GetLastEpoch(); epochNumber++ {
		members := timeline.GetMembers(epochNumber)[spec.Role]
		limit, _ := spec.Fraction.computeCount(len(members), spec.Round) // The caller has checked spec.Round.
		epochs, freeCounts = append(epochs, members), append(freeCounts, limit)
	}
	return slices.DeleteFunc(candidates, func(candidate int) bool {
		remaining := slices.Clone(freeCounts)
		for index, members := range epochs {
			if slices.Contains(members, candidate) {
				remaining[index]--
			}
		}
		if slices.Min(remaining) < 0 {
			return true
		}
		freeCounts = remaining
		return false
	})
}

// ViewEpoch returns the timeline as the servers of one epoch see it: without other servers, and with the indices of that epoch's roster.
func (timeline *Timeline) ViewEpoch(epochNumber uint32) *Timeline {
	if len(timeline.Transitions) == 0 {
		return timeline
	}
	view, members := *timeline, timeline.GetMembers(epochNumber)
	translate := func(nodes NodeSet) NodeSet {
		translated := NodeSet{}
		for _, node := range nodes.ListNodes() {
			if node.Role == RoleLight {
				translated[node.Role] = append(translated[node.Role], node.Index)
			} else if rosterIndex, isMember := slices.BinarySearch(members[node.Role], node.Index); isMember {
				translated[node.Role] = append(translated[node.Role], rosterIndex)
			}
		}
		return translated
	}
	view.Transitions, view.Groups, view.Events = nil, slices.Clone(view.Groups), slices.Clone(view.Events)
	view.Network.StandbyCount, view.Network.StorageCount, view.Network.RelayCount = len(members[RoleProducer])-1, len(members[RoleStorage]), len(members[RoleRelay])
	for index, group := range view.Groups {
		view.Groups[index].Nodes = translate(group.Nodes)
	}
	for index, event := range view.Events {
		view.Events[index].Nodes, view.Events[index].Peers = translate(event.Nodes), translate(event.Peers)
	}
	return &view
}

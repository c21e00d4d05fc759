package scenario

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/baltra/dasnet/internal/devnet/history"
)

// Role is the role of a node in a scenario.
type Role string

// The roles.
const (
	RoleProducer Role = "producer"
	RoleStorage  Role = "storage"
	RoleRelay    Role = "relay"
	RoleLight    Role = "light"
)

// Roles lists every role.
var Roles = []Role{RoleProducer, RoleStorage, RoleRelay, RoleLight}

// Node identifies a server or a light node.
type Node struct {
	Role  Role `json:"role"`
	Index int  `json:"index"`
}

func (node Node) String() string { return fmt.Sprintf("%s-%d", node.Role, node.Index) }

// NodeSet holds node indices by role, in ascending order without duplicates.
type NodeSet map[Role][]int

// Contains reports whether node is in the set.
func (set NodeSet) Contains(node Node) bool {
	_, found := slices.BinarySearch(set[node.Role], node.Index)
	return found
}

// ListNodes returns the members in the order of Roles and then by index.
func (set NodeSet) ListNodes() []Node {
	var nodes []Node
	for _, role := range Roles {
		for _, index := range set[role] {
			nodes = append(nodes, Node{role, index})
		}
	}
	return nodes
}

func newNodeSet(nodes []Node) NodeSet {
	set := NodeSet{}
	for _, node := range nodes {
		set[node.Role] = append(set[node.Role], node.Index)
	}
	for role, indices := range set {
		slices.Sort(indices)
		set[role] = slices.Compact(indices)
	}
	return set
}

// Action is what an event does to its nodes.
type Action string

// The actions. Compile expands ActionChurn into other actions.
const (
	ActionKill           Action = "kill"
	ActionRestart        Action = "restart"
	ActionPause          Action = "pause"
	ActionResume         Action = "resume"
	ActionThrottle       Action = "throttle"
	ActionUnthrottle     Action = "unthrottle"
	ActionJoin           Action = "join"
	ActionLeave          Action = "leave"
	ActionChurn          Action = "churn"
	ActionPartition      Action = "partition"
	ActionHeal           Action = "heal"
	ActionSetLink        Action = "set-link"
	ActionResetLink      Action = "reset-link"
	ActionClockOffset    Action = "clock-offset"
	ActionChangeAddress  Action = "change-address"
	ActionSnapshot       Action = "snapshot"
	ActionCorruptShards  Action = "corrupt-shards"
	ActionTruncateShards Action = "truncate-shards"
	ActionFailWrites     Action = "fail-writes"
	ActionRestoreWrites  Action = "restore-writes"
	// ActionDestroyCopies kills every server. Compile adds the restart with empty disks.
	ActionDestroyCopies Action = "destroy-copies"
)

// Disk is the state with which a node restarts.
type Disk string

// The disk states. DiskOld is the node's latest ActionSnapshot.
const (
	DiskSame  Disk = "same"
	DiskOld   Disk = "old"
	DiskEmpty Disk = "empty"
)

const (
	// BehaviorHonest is the behavior of a block that the producer disperses correctly.
	BehaviorHonest = history.BehaviorHonest
	// LabelDestroyed is the label of honest blocks that precede ActionDestroyCopies.
	LabelDestroyed = "copies-destroyed"
)

// Group is a compiled GroupSpec.
type Group struct {
	Name     string  `json:"name"`
	Nodes    NodeSet `json:"nodes"`
	Collude  bool    `json:"collude,omitempty"`
	Behavior string  `json:"behavior,omitempty"`
	Options  Options `json:"options,omitempty"`
	Offline  bool    `json:"offline,omitempty"`
	Link     Link    `json:"link,omitzero"`
	// NATTimeout is 0 if the members have no NAT.
	NATTimeout Duration `json:"nat_timeout,omitempty"`
}

// Block is one submission.
type Block struct {
	// Index is the position in Timeline.Blocks. The producer assigns the height.
	Index    int      `json:"index"`
	At       Duration `json:"at"`
	Size     int      `json:"size"`
	Behavior string   `json:"behavior"`
	Options  Options  `json:"options,omitempty"`
	// Label is the block's "behavior" in the report. It defaults to Behavior.
	Label string `json:"label"`
	// Expect is empty if the implementation of Behavior determines it.
	Expect  history.Expectation `json:"expect,omitempty"`
	Delayed bool                `json:"delayed,omitempty"`
	// VerdictP99 is the block's own latency limit, or 0.
	VerdictP99 Duration            `json:"verdict_p99,omitempty"`
	ReceiptMax Duration            `json:"receipt_max,omitempty"`
	Counts     history.CountLimits `json:"counts,omitempty"`
}

// Event is one action on a set of nodes.
type Event struct {
	At     Duration `json:"at"`
	Action Action   `json:"action"`
	// Group names the groups from which Nodes were taken.
	Group string  `json:"group"`
	Nodes NodeSet `json:"nodes"`
	// Peers is the other side of a partition. With OneWay, only traffic from Nodes to Peers is blocked.
	Peers  NodeSet `json:"peers,omitempty"`
	OneWay bool    `json:"one_way,omitempty"`
	// PartitionID pairs a partition with its heal. A heal with 0 ends every partition.
	PartitionID   int      `json:"partition_id,omitempty"`
	Disk          Disk     `json:"disk,omitempty"`
	Offset        Duration `json:"offset,omitempty"`
	Link          Link     `json:"link,omitzero"`
	Unrecoverable bool     `json:"unrecoverable,omitempty"`
	// RunShare is the share of the time for which ActionThrottle lets a process run.
	RunShare float64 `json:"run_share,omitempty"`
	// IsScaled means that each host multiplies RunShare by its slowdown against a reference machine.
	IsScaled bool `json:"scaled,omitempty"`
	// Churn marks one of the many events into which Compile expands ActionChurn.
	Churn bool `json:"churn,omitempty"`
	// External events are recorded in the history and not executed.
	External bool `json:"external,omitempty"`
}

// Read is one whole-block read.
type Read struct {
	At         Duration `json:"at"`
	BlockIndex int      `json:"block_index"`
	MayFail    bool     `json:"may_fail,omitempty"`
}

// Timeline is a compiled Scenario. Blocks, Events and Reads are in time order,
// and their times are relative to the start of the run. It is immutable.
type Timeline struct {
	Name string `json:"name"`
	Seed uint64 `json:"seed"`
	// BlockSeed determines the bytes of every block. It is new in each run.
	BlockSeed   string          `json:"block_seed"`
	Network     Network         `json:"network"`
	Require     []history.Check `json:"require,omitempty"`
	Limits      Limits          `json:"limits,omitzero"`
	RateLimits  RateLimits      `json:"rate_limits,omitzero"`
	RoundTrips  RoundTrips      `json:"round_trips,omitempty"`
	Groups      []Group         `json:"groups,omitempty"`
	Blocks      []Block         `json:"blocks,omitempty"`
	Transitions []Transition    `json:"transitions,omitempty"`
	Events      []Event         `json:"events,omitempty"`
	Reads       []Read          `json:"reads,omitempty"`
	Followers   []FollowerGroup `json:"followers,omitempty"`
	Tenants     []Tenant        `json:"tenants,omitempty"`
	Periods     []Period        `json:"periods,omitempty"`
	// TenantIntervalCount is the number of intervals for which Tenants submit.
	TenantIntervalCount int `json:"tenant_intervals,omitempty"`
	// MaxClientCount is 0 if the scenario does not set it.
	MaxClientCount int `json:"max_clients,omitempty"`
	// End is the time of the last block, event or read.
	End    Duration `json:"end"`
	Settle Duration `json:"settle"`
}

// GenerateBlock returns the bytes of block. Every holder of the timeline gets the same bytes.
func (timeline *Timeline) GenerateBlock(block Block) []byte {
	data := make([]byte, block.Size)
	seed := sha256.Sum256(fmt.Appendf(nil, "dasnet devnet block %s %d", timeline.BlockSeed, block.Index))
	_, _ = rand.NewChaCha8(seed).Read(data) // ChaCha8.Read never fails.
	return data
}

// ListGroups returns the groups that contain node, in file order.
func (timeline *Timeline) ListGroups(node Node) []Group {
	var groups []Group
	for _, group := range timeline.Groups {
		if group.Nodes.Contains(node) {
			groups = append(groups, group)
		}
	}
	return groups
}

// IsMalicious reports whether node colludes or has a behavior. The producer is
// also malicious if any block is not honest.
func (timeline *Timeline) IsMalicious(node Node) bool {
	isDishonest := func(block Block) bool { return block.Behavior != BehaviorHonest }
	if node.Role == RoleProducer && slices.ContainsFunc(timeline.Blocks, isDishonest) {
		return true
	}
	return slices.ContainsFunc(timeline.ListGroups(node), func(group Group) bool {
		return group.Collude || group.Behavior != ""
	})
}

// StartsOffline reports whether node does not run until a join event.
func (timeline *Timeline) StartsOffline(node Node) bool {
	return slices.ContainsFunc(timeline.ListGroups(node), func(group Group) bool { return group.Offline })
}

// GetNATTimeout returns the NATTimeout of the last group of node that has one, or 0.
func (timeline *Timeline) GetNATTimeout(node Node) (timeout Duration) {
	for _, group := range timeline.ListGroups(node) {
		timeout = cmp.Or(group.NATTimeout, timeout)
	}
	return timeout
}

// CountNodes returns the number of nodes that have role.
func (network Network) CountNodes(role Role) int {
	switch role {
	case RoleProducer:
		return 1 + network.StandbyCount
	case RoleStorage:
		return network.StorageCount
	case RoleRelay:
		return network.RelayCount
	case RoleLight:
		return network.LightCount
	}
	return 0
}

// ReservesSwarmMemory reports whether swarms keep a heap in reserve and collect between bursts. That would hide a leak from history.CheckFlatResources.
func (t *Timeline) ReservesSwarmMemory() bool {
	return !slices.Contains(t.Require, history.CheckFlatResources)
}

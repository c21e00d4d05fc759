package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	// churnTick is the time resolution of churn: restarts within one tick share an event.
	churnTick = Duration(250 * time.Millisecond)
	// defaultDestroyDowntime exceeds the clock error between hosts, so that no
	// wiped server starts while another host still has a copy in memory.
	defaultDestroyDowntime = Duration(2 * time.Second)
	maxRepetitionCount     = 10_000
)

// actionRule describes what an action accepts.
type actionRule struct {
	// keys are the accepted keys besides the time, the groups, external and label.
	keys []string
	// undo is the action that a duration schedules.
	undo Action
	// roles limits the action to these roles; nil allows all.
	roles []Role
	// fixedGroup, if set, is the only group to which the action applies.
	fixedGroup string
}

var actionRules = map[Action]actionRule{
	ActionKill:           {keys: []string{"duration", "disk", "disk_age"}, undo: ActionRestart},
	ActionLeave:          {keys: []string{"duration"}, undo: ActionJoin},
	ActionPause:          {keys: []string{"duration"}, undo: ActionResume},
	ActionRestart:        {keys: []string{"disk", "disk_age"}},
	ActionResume:         {},
	ActionThrottle:       {keys: []string{"duration", "fraction", "scaled"}, undo: ActionUnthrottle, roles: predefinedGroups["servers"]},
	ActionUnthrottle:     {roles: predefinedGroups["servers"]},
	ActionJoin:           {},
	ActionChurn:          {keys: []string{"duration", "fraction", "downtime", "disk"}},
	ActionPartition:      {keys: []string{"duration", "peers", "one_way"}, undo: ActionHeal},
	ActionHeal:           {fixedGroup: "all"},
	ActionSetLink:        {keys: []string{"duration", "delay", "jitter", "loss", "bandwidth"}, undo: ActionResetLink},
	ActionResetLink:      {},
	ActionClockOffset:    {keys: []string{"duration", "offset"}, undo: ActionClockOffset},
	ActionChangeAddress:  {roles: []Role{RoleLight}},
	ActionCorruptShards:  {roles: []Role{RoleStorage, RoleRelay}},
	ActionTruncateShards: {roles: []Role{RoleStorage, RoleRelay}},
	ActionFailWrites:     {keys: []string{"duration"}, undo: ActionRestoreWrites, roles: predefinedGroups["servers"]},
	ActionRestoreWrites:  {roles: predefinedGroups["servers"]},
	ActionDestroyCopies:  {keys: []string{"downtime", "unrecoverable"}, fixedGroup: "servers"},
}

func (spec EventSpec) validateKeys(rule actionRule) error {
	present := map[string]bool{
		"duration": spec.Duration != 0, "peers": len(spec.Peers) > 0, "one_way": spec.OneWay,
		"disk": spec.Disk != "", "disk_age": spec.DiskAge != 0, "fraction": spec.Fraction != 0,
		"downtime": spec.Downtime != 0, "offset": spec.Offset != 0, "unrecoverable": spec.Unrecoverable,
		"delay": spec.Delay != 0, "jitter": spec.Jitter != 0, "loss": spec.Loss != 0, "bandwidth": spec.Bandwidth != 0, "scaled": spec.IsScaled,
	}
	for _, key := range slices.Sorted(maps.Keys(present)) {
		if present[key] && !slices.Contains(rule.keys, key) {
			return fmt.Errorf("action %q does not accept key %q", spec.Action, key)
		}
	}
	switch {
	case !slices.Contains([]Disk{"", DiskSame, DiskOld, DiskEmpty}, spec.Disk):
		return fmt.Errorf("unknown disk %q, expected same, old or empty", spec.Disk)
	case (spec.Disk == DiskOld) != (spec.DiskAge != 0):
		return errors.New(`disk = "old" and disk_age require each other`)
	case spec.Action == ActionKill && spec.Disk != "" && spec.Duration == 0:
		return errors.New(`action "kill" accepts key "disk" only with a duration`)
	}
	return errors.Join(spec.validate(), checkDuration("disk_age", spec.DiskAge), checkDuration("downtime", spec.Downtime))
}

// addRepeatedEvents adds spec.Count occurrences of spec, spec.Every apart.
func (timeline *Timeline) addRepeatedEvents(spec EventSpec) error {
	if spec.Count == 0 && spec.Every == 0 {
		return timeline.addEvents(spec)
	}
	err := cmp.Or(
		checkRange("count", spec.Count, 1, maxRepetitionCount),
		checkRange("every", spec.Every, max(spec.Duration, Duration(time.Millisecond)), maxDuration),
	)
	for index := 0; index < spec.Count && err == nil; index++ {
		err = timeline.addEvents(spec)
		spec.At += spec.Every
	}
	return err
}

func (timeline *Timeline) addEvents(spec EventSpec) error {
	rule, known := actionRules[spec.Action]
	if !known {
		return fmt.Errorf("unknown action %q, expected one of %v", spec.Action, slices.Sorted(maps.Keys(actionRules)))
	}
	if err := spec.validateKeys(rule); err != nil {
		return err
	}
	event, err := timeline.resolveEvent(spec, rule)
	if err != nil {
		return err
	}
	if spec.Label != "" && spec.Action != ActionDestroyCopies {
		timeline.labelBlocks(event.At-timeline.Network.Interval+1, event.At+spec.Duration, spec.Label)
	}
	switch spec.Action {
	case ActionChurn:
		return timeline.addChurn(event, spec)
	case ActionThrottle:
		if err := checkRange("fraction", spec.Fraction, 0.01, 0.99); err != nil {
			return err
		}
		event.RunShare, event.IsScaled = float64(spec.Fraction), spec.IsScaled
	case ActionDestroyCopies:
		timeline.labelBlocks(0, event.At, cmp.Or(spec.Label, LabelDestroyed))
		rule.undo, spec.Disk, spec.Duration = ActionRestart, DiskEmpty, cmp.Or(spec.Downtime, defaultDestroyDowntime)
	}
	timeline.appendEvent(event, spec)
	if spec.Duration > 0 {
		event.At, event.Action = event.At+spec.Duration, rule.undo
		event.Offset, event.Link, event.Peers, event.RunShare = 0, Link{}, nil, 0
		timeline.appendEvent(event, spec)
	}
	return nil
}

// resolveEvent resolves the time and the group names of spec.
func (timeline *Timeline) resolveEvent(spec EventSpec, rule actionRule) (event Event, err error) {
	names := spec.Groups
	if spec.Group != "" {
		names = append([]string{spec.Group}, names...)
	}
	switch {
	case rule.fixedGroup != "" && len(names) > 0:
		return event, fmt.Errorf("action %q does not accept key \"group\"", spec.Action)
	case rule.fixedGroup != "":
		names = []string{rule.fixedGroup}
	case len(names) == 0:
		return event, fmt.Errorf("action %q requires key \"group\"", spec.Action)
	}
	event = Event{
		Action: spec.Action, Group: strings.Join(names, "+"), OneWay: spec.OneWay,
		Offset: spec.Offset, Link: spec.Link, External: spec.External, Unrecoverable: spec.Unrecoverable,
	}
	if event.At, err = timeline.resolveStart(spec.Schedule); err != nil {
		return event, err
	}
	if event.Nodes, err = timeline.resolveGroups(names...); err != nil {
		return event, err
	}
	for role := range event.Nodes {
		if rule.roles != nil && !slices.Contains(rule.roles, role) {
			return event, fmt.Errorf("action %q applies to roles %v, but group %q has role %q", spec.Action, rule.roles, event.Group, role)
		}
	}
	if spec.Action == ActionPartition {
		event.PartitionID = len(timeline.Events) + 1
		event.Peers, err = timeline.resolvePeers(event.Nodes, spec.Peers)
	}
	return event, err
}

// resolvePeers returns the members of the named groups, by default of all, that are not in nodes.
func (timeline *Timeline) resolvePeers(nodes NodeSet, names []string) (NodeSet, error) {
	if len(names) == 0 {
		names = []string{"all"}
	}
	peers, err := timeline.resolveGroups(names...)
	return newNodeSet(slices.DeleteFunc(peers.ListNodes(), nodes.Contains)), err
}

// appendEvent appends event and, for a restart with an old disk, the snapshot that it restores.
func (timeline *Timeline) appendEvent(event Event, spec EventSpec) {
	if event.Action == ActionRestart {
		if spec.Disk == DiskOld {
			snapshot := event
			snapshot.At, snapshot.Action = max(0, event.At-spec.DiskAge), ActionSnapshot
			timeline.Events = append(timeline.Events, snapshot)
		}
		event.Disk = cmp.Or(spec.Disk, DiskSame)
	}
	timeline.Events = append(timeline.Events, event)
	timeline.End = max(timeline.End, event.At)
}

// addChurn restarts spec.Fraction of the group at an even rate, in a seeded
// order. A fraction above 1 cycles through the group.
func (timeline *Timeline) addChurn(churn Event, spec EventSpec) error {
	members := churn.Nodes.ListNodes()
	if err := errors.Join(
		checkRange("duration", spec.Duration, churnTick, maxDuration),
		checkRange("fraction", spec.Fraction, 1e-6, Fraction(maxItemCount)/Fraction(max(1, len(members)))),
	); err != nil {
		return err
	}
	restartCount, err := spec.Fraction.computeCount(len(members), "up")
	if err != nil {
		return err
	}
	order := timeline.newRandom("churn", churn.Group, churn.At).Perm(len(members))
	batches := map[Duration][]Node{}
	for index := range restartCount {
		offset := spec.Duration / Duration(restartCount) * Duration(index)
		at := churn.At + offset/churnTick*churnTick
		batches[at] = append(batches[at], members[order[index%len(members)]])
	}
	spec.Disk, churn.Churn = cmp.Or(spec.Disk, DiskEmpty), true
	for _, at := range slices.Sorted(maps.Keys(batches)) {
		churn.At, churn.Action, churn.Nodes = at, ActionKill, newNodeSet(batches[at])
		if spec.Downtime > 0 {
			timeline.appendEvent(churn, spec)
		}
		churn.At, churn.Action = at+spec.Downtime, ActionRestart
		timeline.appendEvent(churn, spec)
	}
	return nil
}

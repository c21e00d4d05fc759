package scenario

import (
	"errors"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/custody"
)

// maxLoss is the highest packet loss of a link. TCP barely works beyond it.
const maxLoss = 0.3

// predefinedGroups are the group names that need no [[group]] table.
var predefinedGroups = map[string][]Role{
	"producer": {RoleProducer},
	"storage":  {RoleStorage},
	"relays":   {RoleRelay},
	"light":    {RoleLight},
	"servers":  {RoleProducer, RoleStorage, RoleRelay},
	"all":      Roles,
}

func (timeline *Timeline) addGroup(spec GroupSpec) error {
	if _, err := timeline.resolveGroups(spec.Name); err == nil || spec.Name == "" {
		return fmt.Errorf("name %q is empty, predefined or already in use", spec.Name)
	}
	if !slices.Contains(Roles, spec.Role) {
		return fmt.Errorf("unknown role %q, expected one of %v", spec.Role, Roles)
	}
	if spec.NATTimeout != 0 && spec.Role != RoleLight {
		return fmt.Errorf("nat_timeout applies to role %q, but the role is %q", RoleLight, spec.Role)
	}
	if err := errors.Join(spec.validate(), checkDuration("nat_timeout", spec.NATTimeout)); err != nil {
		return err
	}
	indices, err := timeline.selectMembers(spec)
	if err != nil {
		return err
	}
	timeline.Groups = append(timeline.Groups, Group{
		Name:       spec.Name,
		Nodes:      NodeSet{spec.Role: slices.Compact(slices.Sorted(slices.Values(indices)))},
		Collude:    spec.Collude,
		Behavior:   spec.Behavior,
		Options:    spec.Options,
		Offline:    spec.Offline,
		Link:       spec.Link,
		NATTimeout: spec.NATTimeout,
	})
	return nil
}

func (link Link) validate() error {
	return errors.Join(
		checkDuration("delay", link.Delay),
		checkDuration("jitter", link.Jitter),
		checkRange("loss", link.Loss, 0, maxLoss),
		checkRange("bandwidth", link.Bandwidth, 0, 1e15),
	)
}

func (timeline *Timeline) selectMembers(spec GroupSpec) ([]int, error) {
	selectable, err := timeline.listSelectable(spec)
	if err != nil {
		return nil, err
	}
	total := len(selectable)
	if spec.Fraction != 0 && spec.Count != 0 || len(spec.Indices) > 0 && (spec.Fraction != 0 || spec.Count != 0) {
		return nil, errors.New("fraction, count and indices are mutually exclusive")
	}
	if len(spec.Indices) > 0 {
		return spec.Indices, errors.Join(
			checkRange("lowest index", slices.Min(spec.Indices), 0, timeline.CountNodes(spec.Role)-1),
			checkRange("highest index", slices.Max(spec.Indices), 0, timeline.CountNodes(spec.Role)-1),
		)
	}
	candidates, err := timeline.orderCandidates(spec, selectable)
	if err != nil {
		return nil, err
	}
	count := spec.Count
	switch {
	case spec.Fraction != 0:
		count, err = spec.Fraction.computeCount(total, spec.Round)
		if err := errors.Join(err, checkRange("fraction", spec.Fraction, 0, 1)); err != nil {
			return nil, err
		}
		candidates = timeline.limitShareOfOtherEpochs(spec, candidates)
	case count == 0:
		count = len(candidates)
	}
	if err := checkRange("count", count, 0, len(candidates)); err != nil {
		return nil, err
	}
	return candidates[:count], nil
}

// orderCandidates returns the elements of selectable that spec may select, in order of preference.
func (timeline *Timeline) orderCandidates(spec GroupSpec, selectable []int) ([]int, error) {
	excluded, err := timeline.resolveGroups(spec.Exclude...)
	if err != nil {
		return nil, err
	}
	total := len(selectable)
	candidates := timeline.newRandom("group", spec.Name).Perm(total)
	switch {
	case spec.Select == "first":
		slices.Sort(candidates)
	case spec.Select == "worst-custody" && spec.Role == RoleStorage:
		worst := custody.FindWorstFailureSet(total)
		candidates = slices.Concat(worst, slices.DeleteFunc(candidates, func(index int) bool { return slices.Contains(worst, index) }))
	case spec.Select != "" && spec.Select != "random":
		return nil, fmt.Errorf("unknown select %q, expected random, first or, for storage nodes, worst-custody", spec.Select)
	}
	for position, rosterIndex := range candidates {
		candidates[position] = selectable[rosterIndex]
	}
	return slices.DeleteFunc(candidates, func(index int) bool { return excluded.Contains(Node{spec.Role, index}) }), nil
}

// resolveGroups returns the union of the named groups.
func (timeline *Timeline) resolveGroups(names ...string) (NodeSet, error) {
	var nodes []Node
	for _, name := range names {
		roles, predefined := predefinedGroups[name]
		for _, role := range roles {
			for index := range timeline.CountNodes(role) {
				nodes = append(nodes, Node{role, index})
			}
		}
		if index := slices.IndexFunc(timeline.Groups, func(group Group) bool { return group.Name == name }); index >= 0 {
			nodes = append(nodes, timeline.Groups[index].Nodes.ListNodes()...)
		} else if !predefined {
			return nil, fmt.Errorf("unknown group %q", name)
		}
	}
	return newNodeSet(nodes), nil
}

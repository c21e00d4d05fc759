package scenario

import (
	"cmp"
	"errors"
	"math"
)

const (
	// RoleGateway is the role of a gateway, which is not a member of the network and is in no group.
	RoleGateway Role = "gateway"

	maxGatewayCount = 1000
	// maxFollowersPerGateway is below the connections that a gateway accepts.
	maxFollowersPerGateway = 2000
)

// FollowerSpec is a [[follower]] table: clients that each follow one tenant's namespace through a gateway.
type FollowerSpec struct {
	Schedule
	CountPerGateway int `toml:"per_gateway"`
	// Skew is the Zipf exponent of the tenants' popularity, in file order. Nil means 1.
	Skew *float64 `toml:"skew"`
}

// FollowerGroup is a compiled FollowerSpec.
type FollowerGroup struct {
	At Duration `json:"at"`
	// Duration is 0 if the group follows until the end of the timeline.
	Duration        Duration `json:"duration,omitempty"`
	CountPerGateway int      `json:"per_gateway"`
	Skew            float64  `json:"skew"`
}

func (timeline *Timeline) addFollowers(spec FollowerSpec) error {
	if len(timeline.Tenants) == 0 {
		return errors.New("followers need a [[tenant]] table")
	}
	start, err := timeline.resolveStart(spec.Schedule)
	group := FollowerGroup{At: start, Duration: spec.Duration, CountPerGateway: spec.CountPerGateway, Skew: *cmp.Or(spec.Skew, new(1.0))}
	timeline.Followers = append(timeline.Followers, group)
	return errors.Join(err, checkRange("per_gateway", group.CountPerGateway, 1, maxFollowersPerGateway), checkRange("skew", group.Skew, 0, 10))
}

// GetFollowerEnd returns the time at which group has its last height.
func (timeline *Timeline) GetFollowerEnd(group FollowerGroup) Duration {
	return min(timeline.End, group.At+cmp.Or(group.Duration, timeline.End))
}

// CountFollowers returns the followers of group at one gateway, by tenant. The followers of all
// gateways are evenly spaced quantiles of the popularity, so every gateway has about the same mix.
func (timeline *Timeline) CountFollowers(group FollowerGroup, gatewayIndex int) map[string]int {
	var cumulativeWeights []float64
	var totalWeight float64
	for rank := range timeline.Tenants {
		totalWeight += math.Pow(float64(rank+1), -group.Skew)
		cumulativeWeights = append(cumulativeWeights, totalWeight)
	}
	counts, rank := map[string]int{}, 0
	offset := (float64(gatewayIndex) + 0.5) / float64(timeline.Network.GatewayCount)
	for position := range group.CountPerGateway {
		for cumulativeWeights[rank] < (float64(position)+offset)/float64(group.CountPerGateway)*totalWeight {
			rank++
		}
		counts[timeline.Tenants[rank].Name]++
	}
	return counts
}

package scenario

import (
	"maps"
	"testing"
)

func TestFollowersHaveZipfPopularityAtEveryGateway(t *testing.T) {
	source, err := Parse([]byte(`
network = { gateways = 2 }
tenant = [{ name = "a", share = "10%" }, { name = "b", share = "10%" }, { name = "c", share = "10%" }]
follower = [{ per_gateway = 110 }, { per_gateway = 3, skew = 0, at = "8s", duration = "4s" }]`))
	if err != nil {
		t.Fatal(err)
	}
	timeline, err := source.Compile("seed")
	if err != nil {
		t.Fatal(err)
	}
	for table, expected := range []map[string]int{{"a": 60, "b": 30, "c": 20}, {"a": 1, "b": 1, "c": 1}} {
		for gatewayIndex := range 2 {
			if counts := timeline.CountFollowers(timeline.Followers[table], gatewayIndex); !maps.Equal(counts, expected) {
				t.Errorf("table %d has the followers %v at gateway %d, expected %v", table, counts, gatewayIndex, expected)
			}
		}
	}
	if open, bounded := timeline.GetFollowerEnd(timeline.Followers[0]), timeline.GetFollowerEnd(timeline.Followers[1]); open != timeline.End || bounded != 12e9 {
		t.Errorf("the groups end at %v and %v, expected %v and 12s", open, bounded, timeline.End)
	}
}

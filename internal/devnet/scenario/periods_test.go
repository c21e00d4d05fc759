package scenario

import (
	"strings"
	"testing"
	"time"
)

func TestPeriodsScaleTheTenantsBlobs(t *testing.T) {
	parsed, err := Parse([]byte(`
network = { interval = "1s" }
tenant = [{ name = "a", share = "10%", blobs = 3 }]
period = [{ intervals = 2 }, { intervals = 4, scale = 2.5, label = "peak", verdict_p99 = "8s" }]`))
	if err != nil {
		t.Fatal(err)
	}
	timeline, err := parsed.Compile("seed")
	if err != nil {
		t.Fatal(err)
	}
	counts := map[string]int{}
	for _, scheduled := range timeline.ListBlobs() {
		counts[timeline.GetPeriod(scheduled.At).Label]++
	}
	if counts[BehaviorHonest] != 6 || counts["peak"] != 30 || timeline.End != Duration(6*time.Second) {
		t.Errorf("blob counts %v and end %v, expected 6 honest, 30 peak and 6s", counts, timeline.End)
	}
	if limit := timeline.GetPeriod(Duration(time.Hour)).VerdictP99; limit != Duration(8*time.Second) {
		t.Errorf("limit after the last period is %v, expected that period's 8s", limit)
	}
}

func TestInvalidPeriodsAreRefused(t *testing.T) {
	const tenant = "tenant = [{ name = \"a\", share = 0.1 }]\n"
	for content, expected := range map[string]string{
		"period = [{ intervals = 1 }]":                      "needs a [[tenant]]",
		tenant + "period = [{ scale = 2 }]":                 "intervals",
		tenant + "period = [{ intervals = 1, scale = 11 }]": "scale",
	} {
		parsed, err := Parse([]byte(content))
		if err == nil {
			_, err = parsed.Compile("seed")
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error %v, expected one with %q", content, err, expected)
		}
	}
}

package scenario

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
)

func TestInvalidRoundTripsAndLossAreRefused(t *testing.T) {
	for text, expected := range map[string]string{
		`round_trips = [["0s", "90ms"], ["90ms"]]`:                 "row 2 of round_trips has 1 values, expected 2",
		`round_trips = [["0s", "90ms"], ["80ms", "0s"]]`:           "80ms from region 2 to 1, but 90ms",
		`group = [{ name = "lossy", role = "light", loss = "1" }]`: "loss 1 out of range",
	} {
		parsed, err := Parse([]byte(text))
		if err == nil {
			_, err = parsed.Compile("seed")
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected %q", text, err, expected)
		}
	}
}

func TestRoundTripsAndLossSurviveThePlanFile(t *testing.T) {
	expected := Timeline{RoundTrips: RoundTrips{{1e6, 9e7}, {9e7, 1e6}}, Groups: []Group{{Link: Link{Loss: 1.0 / 300}}}}
	encoded, err := json.Marshal(expected)
	if err != nil {
		t.Fatal(err)
	}
	var decoded Timeline
	if err := json.Unmarshal(encoded, &decoded); err != nil || !reflect.DeepEqual(decoded, expected) {
		t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, expected)
	}
}

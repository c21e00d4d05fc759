package headersync

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/inspection"
)

func TestHeadLogDatesOnlyTheBlocksThatItHasSeen(t *testing.T) {
	const retention = 64 * time.Hour
	getTime := func(hour int) time.Time { return time.Unix(int64(hour)*3600, 0) }
	var samples headLog
	for hour := 10; hour <= 200; hour++ {
		for restart := 0; restart < 3 && (hour <= 150 || hour >= 170); restart++ { // The head equals the hour, and the node is down in between.
			samples = decodeHeadLog(samples.addSample(headSample{getTime(hour), uint64(hour)}, retention).encode())
		}
		if hour == 20 {
			if bounds, expected := samples.getAgeBounds(getTime(hour), retention), (inspection.AgeBounds{UndatedHeight: 10}); bounds != expected {
				t.Errorf("a new disk reports %+v, expected %+v", bounds, expected)
			}
		}
	}
	if len(samples) > headSampleCount+1 {
		t.Errorf("the log has %d samples", len(samples))
	}
	for hour, expected := range map[int]inspection.AgeBounds{
		200: {ExpiredHeight: 136, UndatedHeight: 137},
		224: {ExpiredHeight: 150, UndatedHeight: 170},
		300: {ExpiredHeight: 200, UndatedHeight: header.MaxHeight},
		100: {UndatedHeight: header.MaxHeight}, // The clock has gone back.
	} {
		if bounds := samples.getAgeBounds(getTime(hour), retention); bounds != expected {
			t.Errorf("the bounds at hour %d are %+v, expected %+v", hour, bounds, expected)
		}
	}
	corrupt := samples.encode()
	corrupt[len(corrupt)/2] ^= 1
	if decoded := decodeHeadLog(corrupt); decoded != nil {
		t.Errorf("a corrupt log has %d samples", len(decoded))
	}
}

package history

import (
	"bytes"
	"encoding/hex"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

// encodeFile returns a file with one event per frame, and each frame's end offset.
func encodeFile(t testing.TB, events ...Event) (data []byte, frameEnds []int) {
	t.Helper()
	data = append([]byte(fileMagic), formatVersion)
	var encoder frameEncoder
	for _, event := range events {
		record, err := appendJSONRecord(nil, event, 1)
		if err != nil {
			t.Fatal(err)
		}
		frame, err := encoder.encodeFrame(record)
		if err != nil {
			t.Fatal(err)
		}
		data = append(data, frame...)
		frameEnds = append(frameEnds, len(data))
	}
	return data, frameEnds
}

var exampleEvents = []Event{Run{Time: 1, Scenario: "withhold"}, Fault{Time: 2, Action: "kill"}, Fault{Time: 3, Action: "kill"}, End{Time: 4}}

func TestEveryEventTypeSurvivesEncodingAndClockCorrection(t *testing.T) {
	for _, eventType := range eventTypes[kindVerdictBatch+1:] {
		data, _ := encodeFile(t, reflect.Zero(eventType).Interface().(Event))
		events, err := new(fileDecoder).decode(data)
		if err != nil || len(events) != 1 || reflect.TypeOf(events[0]) != eventType {
			t.Fatalf("%s decoded as %v, error %v", eventType, events, err)
		}
		if shifted := shiftEvent(events[0], time.Millisecond).getTime(); shifted != 1001 {
			t.Errorf("%s has time %d after correction, expected 1001", eventType, shifted)
		}
	}
}

func TestTornTailKeepsEveryWholeFrame(t *testing.T) {
	data, frameEnds := encodeFile(t, exampleEvents...)
	for length := range len(data) {
		wholeCount, _ := slices.BinarySearch(frameEnds, length+1)
		var decoder fileDecoder
		events, err := decoder.decode(data[:length])
		if err != nil || len(events) != wholeCount {
			t.Fatalf("length %d: %d events, error %v; expected %d", length, len(events), err, wholeCount)
		}
		remaining, err := decoder.decode(data[decoder.offset:])
		if err != nil || !reflect.DeepEqual(append(events, remaining...), exampleEvents) {
			t.Fatalf("length %d: resumed with %v, error %v", length, remaining, err)
		}
		// After a power loss, the unwritten part of a file may read as zeros.
		events, err = new(fileDecoder).decode(slices.Concat(data[:length], make([]byte, 512)))
		if err != nil || len(events) < wholeCount {
			t.Fatalf("length %d and zeros: %d events, error %v; expected %d", length, len(events), err, wholeCount)
		}
	}
}

func TestCorruptionBeforeTheTailIsAnError(t *testing.T) {
	data, frameEnds := encodeFile(t, exampleEvents...)
	for bit := range 8 * frameEnds[len(frameEnds)-2] {
		corrupted := bytes.Clone(data)
		corrupted[bit/8] ^= 1 << (bit % 8)
		if events, err := new(fileDecoder).decode(corrupted); err == nil {
			t.Fatalf("flipping bit %d gave %d events and no error", bit, len(events))
		}
	}
}

func TestVerdictBatchRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		entries := make([]verdictEntry, 1+random.IntN(100))
		idMask, timeRange := uint32(math.MaxUint32)>>random.IntN(32), uint64(1)<<random.IntN(42)
		for index := range entries {
			entries[index] = verdictEntry{LightID(random.Uint32() & idMask), 1 + random.Uint64N(timeRange)}
		}
		events, err := decodeRecords(appendVerdictRecord(nil, verdictKey{7, Hash{9}, StatusRejected, "fraud"}, entries))
		expected := VerdictBatch{Height: 7, Header: Hash{9}, Status: StatusRejected, Reason: "fraud"}
		for _, entry := range entries {
			expected.Lights, expected.Times = append(expected.Lights, entry.light), append(expected.Times, Time(entry.unixMilli*1000))
		}
		if err != nil || !reflect.DeepEqual(events, []Event{expected}) {
			t.Fatalf("decoded %v, error %v; expected %v", events, err, expected)
		}
	}
}

// verdictVector is the example in docs/formats/history.md.
var verdictVector = "00" + "0000000000000007" + strings.Repeat("ab", 32) + "0100" + "0003" + "0000000a" + "021c" + "00000000000003e8" + "03a100"

func TestVerdictRecordMatchesTheDocumentedVector(t *testing.T) {
	key := verdictKey{height: 7, header: Hash(bytes.Repeat([]byte{0xab}, 32)), status: StatusAvailable}
	if encoded := hex.EncodeToString(appendVerdictRecord(nil, key, []verdictEntry{{11, 1000}, {14, 1002}, {10, 1005}})); encoded != verdictVector {
		t.Errorf("encoded %s, expected %s", encoded, verdictVector)
	}
}

func FuzzDecodeFile(f *testing.F) {
	data, _ := encodeFile(f, exampleEvents...)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoder fileDecoder
		if _, err := decoder.decode(data); err == nil && decoder.offset > int64(len(data)) {
			t.Fatalf("consumed %d of %d bytes", decoder.offset, len(data))
		}
	})
}

func FuzzDecodeRecords(f *testing.F) {
	record, _ := hex.DecodeString(verdictVector)
	records, _ := appendJSONRecord(record, Submission{Header: Hash{1}}, 1)
	f.Add(records)
	f.Fuzz(func(t *testing.T, data []byte) {
		events, _ := decodeRecords(data)
		for _, event := range events {
			if batch, ok := event.(VerdictBatch); ok && (len(batch.Lights) == 0 || len(batch.Lights) != len(batch.Times)) {
				t.Fatalf("batch has %d nodes and %d times", len(batch.Lights), len(batch.Times))
			}
		}
	})
}

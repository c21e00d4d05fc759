package history

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
)

// fileStart is the first record of a file.
type fileStart struct {
	Time    Time   `json:"time"`
	Host    string `json:"host"`
	Process string `json:"process"`
}

// fileEnd is the last record of a file whose Writer was closed.
type fileEnd struct {
	Time Time `json:"time"`
}

func (e fileStart) getTime() Time { return e.Time }
func (e fileEnd) getTime() Time   { return e.Time }

const kindVerdictBatch = 0

// eventTypes is indexed by a record's kind byte. Only append to it.
var eventTypes = []reflect.Type{
	kindVerdictBatch: reflect.TypeFor[VerdictBatch](),
	reflect.TypeFor[fileStart](),
	reflect.TypeFor[fileEnd](),
	reflect.TypeFor[Run](),
	reflect.TypeFor[Ready](),
	reflect.TypeFor[End](),
	reflect.TypeFor[Presence](),
	reflect.TypeFor[Fault](),
	reflect.TypeFor[Failure](),
	reflect.TypeFor[ClockProbe](),
	reflect.TypeFor[ResourceSample](),
	reflect.TypeFor[StageSample](),
	reflect.TypeFor[LightBytes](),
	reflect.TypeFor[Linkability](),
	reflect.TypeFor[Submission](),
	reflect.TypeFor[Release](),
	reflect.TypeFor[Destruction](),
	reflect.TypeFor[Recovery](),
	reflect.TypeFor[Rebuild](),
	reflect.TypeFor[Read](),
	reflect.TypeFor[ExternalHeader](),
	reflect.TypeFor[LostVerdicts](),
	reflect.TypeFor[Hop](),
	reflect.TypeFor[PeerWriteSample](),
	reflect.TypeFor[MachineSample](),
	reflect.TypeFor[Refusal](),
	reflect.TypeFor[TrafficSeries](),
	reflect.TypeFor[UsageSeries](),
	reflect.TypeFor[EventSeries](),
	reflect.TypeFor[MissingVerdict](),
	reflect.TypeFor[TenantLoad](),
	reflect.TypeFor[BlobSubmission](),
	reflect.TypeFor[BlobRead](),
	reflect.TypeFor[Proposal](),
	reflect.TypeFor[ServerChain](),
	reflect.TypeFor[HeaderEpoch](),
	reflect.TypeFor[FollowerGroup](),
	reflect.TypeFor[Deliveries](),
}

// appendJSONRecord encodes any event but a VerdictBatch, with now as its
// default Time.
func appendJSONRecord(destination []byte, event Event, now Time) ([]byte, error) {
	kind := slices.Index(eventTypes, reflect.TypeOf(event))
	if kind <= kindVerdictBatch {
		return destination, fmt.Errorf("event type %T cannot be recorded", event)
	}
	value := copyEvent(event)
	if event.getTime() == 0 {
		value.FieldByName("Time").SetInt(int64(now))
	}
	body, err := json.Marshal(value.Interface())
	if err != nil {
		return destination, fmt.Errorf("encode %T: %w", event, err)
	}
	destination = binary.BigEndian.AppendUint32(append(destination, byte(kind)), uint32(len(body)))
	return append(destination, body...), nil
}

// decodeRecords decodes a sequence of whole records.
func decodeRecords(data []byte) ([]Event, error) {
	var events []Event
	reader := wire.NewReader(data)
	for reader.Len() > 0 {
		switch kind := int(reader.ReadUint8()); {
		case kind == kindVerdictBatch:
			events = append(events, decodeVerdictBatch(reader))
		case kind < len(eventTypes):
			value := reflect.New(eventTypes[kind])
			reader.Fail(json.Unmarshal(reader.ReadBytes(reader.ReadCount(1)), value.Interface()))
			events = append(events, value.Elem().Interface().(Event))
		default:
			reader.Fail(fmt.Errorf("record kind %d out of range [0, %d)", kind, len(eventTypes)))
		}
	}
	if err := reader.Err(); err != nil {
		return nil, err
	}
	return events, nil
}

// copyEvent returns a settable shallow copy of event.
func copyEvent(event Event) reflect.Value {
	value := reflect.New(reflect.TypeOf(event)).Elem()
	value.Set(reflect.ValueOf(event))
	return value
}

// shiftEvent adds offset to every non-zero Time of event. It modifies the
// Times of a VerdictBatch in place.
func shiftEvent(event Event, offset time.Duration) Event {
	if offset == 0 {
		return event
	}
	if batch, ok := event.(VerdictBatch); ok {
		for index, original := range batch.Times {
			batch.Times[index] = original.Add(offset)
		}
		return event
	}
	value := copyEvent(event)
	for _, field := range value.Fields() {
		if field.Type() == reflect.TypeFor[Time]() && !field.IsZero() {
			field.SetInt(int64(Time(field.Int()).Add(offset)))
		}
	}
	return value.Interface().(Event)
}

// Merge combines two records of one submission. Non-zero fields of the record
// with the later Time win, and those of other if the times are equal.
func (e Submission) Merge(other Submission) Submission {
	if other.Time < e.Time {
		e, other = other, e
	}
	merged, later := reflect.ValueOf(&e).Elem(), reflect.ValueOf(other)
	for index := range later.NumField() {
		if field := later.Field(index); !field.IsZero() {
			merged.Field(index).Set(field)
		}
	}
	return e
}

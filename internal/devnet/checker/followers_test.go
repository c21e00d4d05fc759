package checker

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
)

// addFollowers lets 3 followers get the last two blocks, 100, 110 and 130 ms after each receipt.
func (r *tenantRun) addFollowers(edit func([]history.Deliveries)) {
	r.Add(history.FollowerGroup{
		Time: r.End.Time, Started: r.Blocks[2].Scheduled, Ended: r.End.Time,
		FirstHeight: r.Blocks[2].Height, LastHeight: r.Blocks[3].Height, Counts: map[string]int{"a": 3},
	})
	var records []history.Deliveries
	for _, block := range r.Blocks[2:] {
		checksum := history.ComputeListChecksum(block.Header, []history.ReadBlob{{Offset: 40, Digest: block.Digest}})
		records = append(records, history.Deliveries{Time: block.Certified.Add(100 * time.Millisecond), Results: []history.Delivery{
			{Tenant: "a", Height: block.Height, Checksum: checksum, GapsMS: []int64{0, 10, 20}},
		}})
	}
	edit(records)
	for _, record := range records {
		r.Add(record)
	}
}

func editDelivery(edit func(*history.Delivery)) func(*fixture) {
	return editTenantRun(func(r *tenantRun) {
		r.addFollowers(func(records []history.Deliveries) { edit(&records[1].Results[0]) })
	})
}

var followerMutations = []mutation{
	{"other bytes", "got other blobs", editDelivery(func(d *history.Delivery) { d.Checksum++ })},
	{"one follower is behind", "got 2 results", editDelivery(func(d *history.Delivery) { d.GapsMS = d.GapsMS[:2] })},
	{"repeated height", "got 6 results", editDelivery(func(d *history.Delivery) { d.Height-- })},
	{"skipped block", "unused", editDelivery(func(d *history.Delivery) { d.Error = "unused" })},
}

func TestReportTimesDeliveriesFromTheReceipt(t *testing.T) {
	var f fixture
	editDelivery(func(*history.Delivery) {})(&f)
	result := Check(f.Load(t))
	followers := result.Followers
	if err := result.Err(); err != nil || followers.Count != 3 || followers.DeliveredBytes != 6*500 {
		t.Fatalf("followers %+v, error %v", followers, err)
	}
	if delay := followers.Delay; delay.Count != 6 || delay.P50 != 110 || delay.P99 != 130 {
		t.Errorf("delay %+v, expected 6 deliveries with p50 110 ms and p99 130 ms", delay)
	}
	if with, without := followers.BlockP99With.Count, followers.BlockP99Without.Count; with != 2 || without != 2 {
		t.Errorf("%d blocks with followers and %d without, expected 2 and 2", with, without)
	}
	editDelivery(func(d *history.Delivery) { d.GapsMS = d.GapsMS[:2] })(&f)
	if delay := Check(f.Load(t)).Followers.Delay; delay.P99.IsFinite() {
		t.Errorf("delay %+v is finite, although a delivery is missing", delay)
	}
}

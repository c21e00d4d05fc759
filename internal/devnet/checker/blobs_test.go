package checker

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/history/historytest"
)

// tenantRun has four blocks, a minute apart, with one blob each of a tenant that has a quota.
type tenantRun struct {
	*historytest.Builder
	load        history.TenantLoad
	submissions []history.BlobSubmission
	reads       []history.BlobRead
}

func newTenantRun() *tenantRun {
	run := &tenantRun{Builder: historytest.NewBuilder(2), load: history.TenantLoad{
		Time: historytest.Start, MinBlockInterval: time.Minute, BurstBlockCount: 1, MaxBlockSize: 1 << 20,
		Tenants: []history.Tenant{{Name: "a", BytesPerSecond: 10, BurstSize: 1000}},
	}}
	for range 4 {
		block := run.SubmitHonest(run.Lights...)
		run.submissions = append(run.submissions, history.BlobSubmission{
			Started: block.Scheduled, Time: block.Certified, Tenant: "a", Length: 500, Digest: block.Digest, Uploaded: block.Scheduled, Height: block.Height, Offset: 40,
		})
		run.reads = append(run.reads, history.BlobRead{Time: run.End.Time, Tenant: "a", Height: block.Height, Blobs: []history.ReadBlob{{Offset: 40, Digest: block.Digest}}})
	}
	run.submissions = append(run.submissions, history.BlobSubmission{Started: run.Blocks[0].Scheduled, Time: run.Blocks[0].Certified, Tenant: "a", Error: "429", IsOverQuota: true})
	return run
}

// editTenantRun replaces the fixture with a tenantRun that apply has changed.
func editTenantRun(apply func(*tenantRun)) func(*fixture) {
	return func(f *fixture) {
		run := newTenantRun()
		apply(run)
		run.Add(run.load)
		for _, submission := range run.submissions {
			run.Add(submission)
		}
		for _, read := range run.reads {
			run.Add(read)
		}
		f.Builder = run.Builder
	}
}

// tenantMutations has the checks that the main fixture does not exercise.
var tenantMutations = map[history.Check][]mutation{
	history.CheckBlobs: {
		{"no receipt", "got no receipt", editTenantRun(func(r *tenantRun) { r.submissions[4].IsOverQuota = false })},
		{"omitted blob", "has 0 blobs of a", editTenantRun(func(r *tenantRun) { r.reads[1].Blobs = nil })},
		{"other bytes", "has 1 blobs of a", editTenantRun(func(r *tenantRun) { r.reads[1].Blobs[0].Digest[0]++ })},
		{"repeated blob", "has 2 blobs of a", editTenantRun(func(r *tenantRun) { r.reads[1].Blobs = append(r.reads[1].Blobs, r.reads[0].Blobs...) })},
		{"no read", "were not read back", editTenantRun(func(r *tenantRun) { r.reads = r.reads[1:] })},
		{"failed read", "failed: unavailable", editTenantRun(func(r *tenantRun) { r.reads[2].Error = "unavailable" })},
		{"reordered", "submitted after its receipt", editTenantRun(func(r *tenantRun) { r.submissions[0].Started = r.submissions[1].Time + 1 })},
	},
	history.CheckFollowers: followerMutations,
	history.CheckFairness: {
		{"skipped twice", "waited for 2 blocks", editTenantRun(func(r *tenantRun) { r.submissions[3].Uploaded = r.Blocks[0].Scheduled })},
		{"refused without a quota", "a has no quota", editTenantRun(func(r *tenantRun) { r.load.Tenants[0].BytesPerSecond = 0 })},
		{"quota exceeded", "a added 2000", editTenantRun(func(r *tenantRun) { r.load.Tenants[0].BytesPerSecond = 5 })},
	},
	history.CheckWalletCost: {
		{"too many blocks", "the tenants got 4 blocks", editTenantRun(func(r *tenantRun) { r.load.MinBlockInterval *= 2 })},
		{"large download", "a light node downloaded", editTenantRun(func(r *tenantRun) {
			r.Add(history.LightBytes{Time: historytest.Start}, history.LightBytes{Time: r.End.Time, DownloadBytes: 1 << 20})
		})},
	},
}

func init() { maps.Copy(mutations, tenantMutations) }

func TestCorrectTenantRunPassesItsChecks(t *testing.T) {
	f := new(fixture)
	editTenantRun(func(r *tenantRun) {
		r.Run.Required = slices.Collect(maps.Keys(tenantMutations))
		r.addFollowers(func([]history.Deliveries) {})
	})(f)
	if violations := Check(f.Load(t)).Violations; len(violations) > 0 {
		t.Errorf("violations are %q, expected none", violations)
	}
}

package scenario

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/blob"
)

const (
	// minTenantCapacity keeps the index a small part of a block.
	minTenantCapacity = 64 << 10
	// QuotaBurstIntervalCount intervals of a tenant's quota are its burst.
	QuotaBurstIntervalCount = 2
	defaultIntervalCount    = 10
)

// Tenant is a [[tenant]] table: a rollup that submits blobs to the namespace Name. Its
// amounts are fractions of the network's block size, so that a scenario keeps its shape at any size.
type Tenant struct {
	Name string `toml:"name" json:"name"`
	// Share is what the tenant submits per interval, in BlobCount blobs at random times.
	Share     Fraction `toml:"share" json:"share"`
	BlobCount int      `toml:"blobs" json:"blobs"`
	// Backlog is submitted at once, after a quarter of the run.
	Backlog Fraction `toml:"backlog" json:"backlog,omitempty"`
	// Quota, if not 0, is the share that the producer admits.
	Quota Fraction `toml:"quota" json:"quota,omitempty"`
}

// Blob is one submission of a tenant.
type Blob struct {
	Tenant string
	// Index is the position among the tenant's blobs.
	Index  int
	At     Duration
	Length int
}

func (timeline *Timeline) addTenant(tenant Tenant) error {
	tenant.BlobCount = cmp.Or(tenant.BlobCount, 1)
	if slices.ContainsFunc(timeline.Tenants, func(other Tenant) bool { return other.Name == tenant.Name }) {
		return fmt.Errorf("an earlier tenant has the name %q", tenant.Name)
	}
	if err := errors.Join(
		blob.CheckNamespace(tenant.Name), checkRange("share", tenant.Share, 1e-9, 10), checkRange("blobs", tenant.BlobCount, 1, 1000),
		checkRange("backlog", tenant.Backlog, 0, min(100, 1000*tenant.Share/Fraction(tenant.BlobCount))), checkRange("quota", tenant.Quota, 0, 10),
		checkRange("share / blobs", tenant.Share/Fraction(tenant.BlobCount), 0, 0.5),
		checkRange("tenant_intervals", timeline.TenantIntervalCount, 1, maxItemCount),
	); err != nil {
		return err
	}
	timeline.Tenants = append(timeline.Tenants, tenant)
	timeline.End = max(timeline.End, timeline.getTenantEnd())
	return nil
}

func (timeline *Timeline) getTenantEnd() Duration {
	if len(timeline.Tenants) == 0 {
		return 0
	}
	return Duration(timeline.TenantIntervalCount) * timeline.Network.Interval
}

// HasLoad reports whether the timeline submits blocks or blobs.
func (timeline *Timeline) HasLoad() bool {
	return len(timeline.Blocks) > 0 || timeline.getTenantEnd() > 0
}

// GetTenantCapacity returns the number of bytes of which a tenant's amounts are fractions.
func (timeline *Timeline) GetTenantCapacity() int {
	return max(int(timeline.Network.BlockSize), minTenantCapacity)
}

// GetQuota returns the bytes per second and the burst of tenant, or 0 without a quota.
func (timeline *Timeline) GetQuota(tenant Tenant) (bytesPerSecond, burstSize int64) {
	if tenant.Quota == 0 {
		return 0, 0
	}
	bytesPerInterval := float64(tenant.Quota) * float64(timeline.GetTenantCapacity())
	return int64(max(1, bytesPerInterval*1e9/float64(timeline.Network.Interval))), int64(max(1, QuotaBurstIntervalCount*bytesPerInterval))
}

// ListBlobs returns the blobs of every tenant in time order. Each has between half and one and a half times its tenant's mean length.
func (timeline *Timeline) ListBlobs() (blobs []Blob) {
	interval := timeline.Network.Interval
	for _, tenant := range timeline.Tenants {
		random, firstPosition := timeline.newRandom("tenant", tenant.Name), len(blobs)
		meanShare := float64(tenant.Share) / float64(tenant.BlobCount)
		addBlob := func(at Duration) {
			length := int((0.5 + random.Float64()) * meanShare * float64(timeline.GetTenantCapacity()))
			blobs = append(blobs, Blob{tenant.Name, len(blobs) - firstPosition, at, max(1, length)})
		}
		var dueCount float64
		for start := Duration(0); start < timeline.getTenantEnd(); start += interval {
			for dueCount += float64(timeline.GetPeriod(start).Scale) * float64(tenant.BlobCount); dueCount >= 1; dueCount-- {
				addBlob(start + Duration(random.Int64N(int64(interval))))
			}
		}
		for range min(timeline.TenantIntervalCount, 1) * int(float64(tenant.Backlog)/meanShare) {
			addBlob(timeline.getTenantEnd() / 4)
		}
	}
	slices.SortStableFunc(blobs, func(left, right Blob) int { return cmp.Compare(left.At, right.At) })
	return blobs
}

// AppendBlob appends the bytes of submitted to dst. Every holder of the timeline gets the same bytes.
func (timeline *Timeline) AppendBlob(dst []byte, submitted Blob) []byte {
	dst = slices.Grow(dst, submitted.Length)
	seed := sha256.Sum256(fmt.Appendf(nil, "dasnet devnet blob %s %s %d", timeline.BlockSeed, submitted.Tenant, submitted.Index))
	_, _ = rand.NewChaCha8(seed).Read(dst[len(dst):][:submitted.Length]) // ChaCha8.Read never fails.
	return dst[:len(dst)+submitted.Length]
}

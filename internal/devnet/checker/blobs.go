package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// uploadAllowance is the time that a sent blob may take to reach the producer's queue.
	uploadAllowance = time.Second
	// maxOverheadPerBlock covers the header, the certificate, the circuits and the keepalives in a light node's download.
	maxOverheadPerBlock = 4 << 10
)

func hasTenants(in *input) bool { return len(history.Select[history.TenantLoad](in.history)) > 0 }

func (in *input) getTenantLoad() history.TenantLoad {
	return append(history.Select[history.TenantLoad](in.history), history.TenantLoad{})[0]
}

func (in *input) groupBlobsByTenant() map[string][]history.BlobSubmission {
	return groupEvents(in.history, func(submission history.BlobSubmission) string { return submission.Tenant })
}

func compareBlobPositions(left, right history.BlobSubmission) int {
	return cmp.Or(cmp.Compare(left.Height, right.Height), cmp.Compare(left.Offset, right.Offset))
}

// checkBlobs validates that every blob within its quota gets a receipt, that a namespace
// holds exactly the blobs of its receipts, and that none precedes one that had its receipt before it was submitted.
func checkBlobs(in *input, found *finding) {
	type readKey struct {
		tenant string
		height uint64
	}
	reads := groupEvents(in.history, func(read history.BlobRead) readKey { return readKey{read.Tenant, read.Height} })
	submissions, matchCount := in.groupBlobsByTenant(), 0
	for _, tenant := range in.getTenantLoad().Tenants {
		expected := map[uint64][]history.ReadBlob{}
		var latestStart history.Time
		for _, submission := range slices.SortedFunc(slices.Values(submissions[tenant.Name]), compareBlobPositions) {
			switch {
			case submission.Height == 0 && !submission.IsOverQuota && !in.isInterrupted:
				found.addViolation("a blob of %s with %d bytes got no receipt: %s", tenant.Name, submission.Length, submission.Error)
			case submission.Height == 0:
			case submission.Time < latestStart:
				found.addViolation("the blob of %s at height %d and offset %d follows one that was submitted after its receipt", tenant.Name, submission.Height, submission.Offset)
				fallthrough
			default:
				latestStart = max(latestStart, submission.Started)
				expected[submission.Height] = append(expected[submission.Height], history.ReadBlob{Offset: submission.Offset, Digest: submission.Digest})
			}
		}
		for _, block := range in.blocks {
			switch results := reads[readKey{tenant.Name, block.Height}]; {
			case in.isInterrupted || !in.isReadable(block, in.end):
			case len(results) == 0:
				found.addViolation("the blobs of %s in %s were not read back", tenant.Name, block)
			case results[0].Error != "":
				found.addViolation("the read of %s in %s failed: %s", tenant.Name, block, results[0].Error)
			case !slices.Equal(results[0].Blobs, expected[block.Height]):
				found.addViolation("%s has %d blobs of %s, which differ from those of its %d receipts", block, len(results[0].Blobs), tenant.Name, len(expected[block.Height]))
			default:
				matchCount += len(results[0].Blobs)
			}
		}
	}
	found.setEvidence(matchCount > 0, "no blob was read back", "%d blobs of %d tenants read back exactly and in order", matchCount, len(submissions))
}

// checkFairness validates that at most one block is sealed without a waiting blob of a tenant that has no
// backlog, and that the producer refuses only tenants with a quota and admits no more than it.
func checkFairness(in *input, found *finding) {
	submissions := in.groupBlobsByTenant()
	var latencies []time.Duration
	maxSkippedCount, refusedCount := 0, 0
	for _, tenant := range in.getTenantLoad().Tenants {
		var acceptedBytes, maxLength int
		first, last := in.end, history.Time(0)
		for _, submission := range submissions[tenant.Name] {
			first, last = min(first, submission.Started), max(last, submission.Time)
			if submission.IsOverQuota {
				if refusedCount++; tenant.BytesPerSecond == 0 {
					found.addViolation("%s has no quota, but was refused: %s", tenant.Name, submission.Error)
				}
			}
			if submission.Height == 0 {
				continue
			}
			acceptedBytes, maxLength = acceptedBytes+submission.Length, max(maxLength, submission.Length)
			if tenant.HasBacklog {
				continue
			}
			skippedCount := 0
			for _, block := range in.blocks {
				if block.Height != 0 && block.Height < submission.Height && block.Scheduled > submission.Uploaded.Add(uploadAllowance) {
					skippedCount++
				}
			}
			if skippedCount > 1 {
				found.addViolation("the blob of %s at height %d and offset %d waited for %d blocks", tenant.Name, submission.Height, submission.Offset, skippedCount)
			}
			maxSkippedCount, latencies = max(maxSkippedCount, skippedCount), append(latencies, submission.Time.Sub(submission.Started))
		}
		// An empty bucket also admits a blob above the burst.
		limit := max(float64(tenant.BurstSize), float64(maxLength)) + float64(tenant.BytesPerSecond)*last.Sub(first).Seconds()
		if tenant.BytesPerSecond > 0 && acceptedBytes > 0 && float64(acceptedBytes) > limit {
			found.addViolation("%s added %d bytes, and its quota admits %.0f", tenant.Name, acceptedBytes, limit)
		}
	}
	slices.Sort(latencies)
	getLatency := func(position int) time.Duration {
		return append(latencies, 0)[max(position, 0)].Round(time.Millisecond)
	}
	found.setEvidence(len(latencies) > 0, "no tenant without a backlog got a receipt",
		"%d blobs without a backlog missed at most %d blocks, with receipts after %s (median) and %s (worst); %d exceeded a quota",
		len(latencies), maxSkippedCount, getLatency(len(latencies)/2), getLatency(len(latencies)-1), refusedCount)
}

// checkWalletCost validates that a light node's download is within a bound that only the network's limits determine.
func checkWalletCost(in *input, found *finding) {
	load, perBlock := in.getTenantLoad(), in.report.LightNodePerBlock.DownloadBytes
	geometry, err := square.NewGeometry(load.MaxBlockSize)
	if err != nil || len(in.blocks) == 0 || load.MinBlockInterval <= 0 {
		found.setEvidence(false, "no block of a tenant", "")
		return
	}
	first, last := in.end, history.Time(0)
	for _, block := range in.blocks {
		if block.Scheduled != 0 && block.Certified != 0 {
			first, last = min(first, block.Scheduled), max(last, block.Certified)
		}
	}
	maxBlockCount := load.BurstBlockCount + int(last.Sub(first)/load.MinBlockInterval)
	// The samples of every size up to 8 MiB are bounded by those of 8 MiB, not by those of the next greater size.
	referenceGeometry, _ := square.NewGeometry(8 << 20)
	maxPerBlock := int64(square.ShardCount*max(geometry.SampleSize(), referenceGeometry.SampleSize()) + maxOverheadPerBlock)
	if len(in.blocks) > maxBlockCount {
		found.addViolation("the tenants got %d blocks, and the network's limits admit %d", len(in.blocks), maxBlockCount)
	}
	if perBlock > maxPerBlock {
		found.addViolation("a light node downloaded %d bytes per block, and the largest block needs at most %d", perBlock, maxPerBlock)
	}
	blobCount := len(history.Select[history.BlobSubmission](in.history))
	found.setEvidence(true, "", "%d submissions took %d blocks (limit %d), and a light node downloaded %d bytes for each (limit %d)",
		blobCount, len(in.blocks), maxBlockCount, perBlock, maxPerBlock)
}

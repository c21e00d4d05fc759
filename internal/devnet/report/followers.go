package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
)

// Followers describes the clients that follow namespaces through gateways.
type Followers struct {
	Count        int `json:"count"`
	GatewayCount int `json:"gateway_count"`
	// Delay runs from a block's first receipt until a follower has verified its blobs. A missing or failed delivery is infinite.
	Delay         Distribution            `json:"delay"`
	DelayByHeight map[uint64]Distribution `json:"delay_by_height"`
	// BlockBytes is the length of the followed blocks, summed over the gateways. ServerBytes is what the
	// gateways received from the servers, and DeliveredBytes the length of the blobs that followers got.
	BlockBytes     int64 `json:"block_bytes"`
	ServerBytes    int64 `json:"server_bytes"`
	DeliveredBytes int64 `json:"delivered_bytes"`
	// The verdict p99 of each honest block that was scheduled while followers ran, and of each other one.
	BlockP99With    Distribution `json:"block_p99_with_followers"`
	BlockP99Without Distribution `json:"block_p99_without_followers"`
}

// FollowedList is what the followers of one group and tenant were owed and got for one block.
type FollowedList struct {
	Block         *Observation
	Gateway       int
	Tenant        string
	FollowerCount int
	// Blobs are the tenant's receipts in Block, in order.
	Blobs   []history.BlobSubmission
	Results []FollowedResult
}

// FollowedResult is a Delivery with the time at which each follower got it.
type FollowedResult struct {
	history.Delivery
	Times []history.Time
}

// ListFollowedLists returns an element for each group, tenant and block with a receipt within the group's heights.
func ListFollowedLists(recorded *history.History, observations []*Observation) (lists []FollowedList) {
	type listKey struct {
		gateway, table int
		tenant         string
		height         uint64
	}
	results, blobs := map[listKey][]FollowedResult{}, map[listKey][]history.BlobSubmission{}
	for _, deliveries := range history.Select[history.Deliveries](recorded) {
		for _, delivery := range deliveries.Results {
			result, at := FollowedResult{Delivery: delivery}, deliveries.Time
			for _, gapMS := range delivery.GapsMS {
				at = at.Add(time.Duration(gapMS) * time.Millisecond)
				result.Times = append(result.Times, at)
			}
			key := listKey{deliveries.Gateway, deliveries.Table, delivery.Tenant, delivery.Height}
			results[key] = append(results[key], result)
		}
	}
	submissions := history.Select[history.BlobSubmission](recorded)
	slices.SortStableFunc(submissions, func(left, right history.BlobSubmission) int { return left.Offset - right.Offset })
	for _, submission := range submissions {
		key := listKey{tenant: submission.Tenant, height: submission.Height}
		blobs[key] = append(blobs[key], submission)
	}
	for _, group := range history.Select[history.FollowerGroup](recorded) {
		for _, block := range observations {
			if block.Certified == 0 || block.Height < group.FirstHeight || block.Height > group.LastHeight {
				continue
			}
			for _, tenant := range slices.Sorted(maps.Keys(group.Counts)) {
				lists = append(lists, FollowedList{
					Block: block, Gateway: group.Gateway, Tenant: tenant, FollowerCount: group.Counts[tenant],
					Blobs: blobs[listKey{tenant: tenant, height: block.Height}], Results: results[listKey{group.Gateway, group.Table, tenant, block.Height}],
				})
			}
		}
	}
	return lists
}

// listDelays returns one delay per follower.
func (list FollowedList) listDelays() (delays []Milliseconds) {
	for _, result := range list.Results {
		for _, at := range result.Times {
			if result.Error == "" {
				delays = append(delays, ToMilliseconds(max(0, at.Sub(list.Block.Certified))))
			}
		}
	}
	return append(delays, slices.Repeat([]Milliseconds{infinite}, max(0, list.FollowerCount-len(delays)))...)
}

// addFollowers requires r.Blocks and r.Roles.
func (r *Report) addFollowers(recorded *history.History, observations []*Observation) {
	groups := history.Select[history.FollowerGroup](recorded)
	if len(groups) == 0 {
		return
	}
	gateways := r.Roles[history.RoleGateway]
	followers := &Followers{
		GatewayCount: gateways.NodeCount, DelayByHeight: map[uint64]Distribution{},
		ServerBytes: gateways.ReceivedBytesPerBlock * int64(gateways.NodeCount*r.DeliveredBlockCount),
	}
	for _, group := range groups {
		for _, count := range group.Counts {
			followers.Count += count
		}
	}
	delays, isCounted := map[uint64][]Milliseconds{}, map[[2]uint64]bool{}
	for _, list := range ListFollowedLists(recorded, observations) {
		listDelays := list.listDelays()
		delays[list.Block.Height] = append(delays[list.Block.Height], listDelays...)
		deliveredCount := len(slices.DeleteFunc(listDelays, func(delay Milliseconds) bool { return !delay.IsFinite() }))
		for _, blob := range list.Blobs {
			followers.DeliveredBytes += int64(blob.Length * deliveredCount)
		}
		if key := [2]uint64{uint64(list.Gateway), list.Block.Height}; !isCounted[key] {
			isCounted[key] = true
			followers.BlockBytes += int64(list.Block.Size)
		}
	}
	for height, blockDelays := range delays {
		followers.DelayByHeight[height] = computeDistribution(blockDelays)
	}
	followers.Delay = computeDistribution(slices.Concat(slices.Collect(maps.Values(delays))...))
	blockP99s := map[bool][]Milliseconds{}
	for index, observation := range observations {
		if block := r.Blocks[index]; observation.IsHonest() && !block.InFlight && block.LightNodes > 0 {
			isFollowed := slices.ContainsFunc(groups, func(group history.FollowerGroup) bool {
				return group.Started <= observation.Scheduled && observation.Scheduled <= group.Ended
			})
			blockP99s[isFollowed] = append(blockP99s[isFollowed], block.VerdictP99)
		}
	}
	followers.BlockP99With, followers.BlockP99Without = computeDistribution(blockP99s[true]), computeDistribution(blockP99s[false])
	r.Followers = followers
}

func (f *Followers) writeRows(table io.Writer) {
	if f == nil {
		return
	}
	fmt.Fprintf(table, "followers\t%d at %d gateways; from receipt to delivery %s (%d measured)\n", f.Count, f.GatewayCount, f.Delay, f.Delay.Count)
	fmt.Fprintf(table, "gateways\treceived %s from servers, %.2f x their blocks, and delivered %s\n",
		formatBytes(f.ServerBytes), computeRatio(float64(f.ServerBytes), float64(f.BlockBytes)), formatBytes(f.DeliveredBytes))
	fmt.Fprintf(table, "a block's verdict p99\twith followers: median %s, worst %s (%d blocks); without: median %s, worst %s (%d blocks)\n",
		f.BlockP99With.P50, f.BlockP99With.Max, f.BlockP99With.Count, f.BlockP99Without.P50, f.BlockP99Without.Max, f.BlockP99Without.Count)
}

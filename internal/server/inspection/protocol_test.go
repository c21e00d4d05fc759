package inspection

import (
	"bytes"
	"math"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/shardstore"
)

const KindGetStatus, KindProveCell = kindGetStatus, kindProveCell

func FuzzAnswerChallenge(f *testing.F) {
	extended, err := square.Extend(bytes.Repeat([]byte("content"), 20_000))
	if err != nil {
		f.Fatal(err)
	}
	stored := header.Header{Height: 1, Commitment: extended.Commitment()}
	shards, err := shardstore.Open(f.TempDir(), shardstore.Options{})
	if err == nil {
		err = shards.PutSquare(stored, extended, []int{31})
	}
	if err != nil {
		f.Fatal(err)
	}
	cellCount := extended.Geometry().CellsPerShard()
	for _, seed := range []challenge{{stored, 31, 0}, {stored, 31, cellCount - 1}, {stored, 31, cellCount}, {stored, 31, -1}, {stored, 32, 0}, {stored, 0, 0}, {}} {
		f.Add(seed.encode())
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded, err := decodeChallenge(payload)
		if err != nil {
			return
		}
		reply, err := decoded.proveCell(shards)
		isStored := decoded.header.Hash() == stored.Hash() && decoded.shardIndex == 31
		if err != nil || (decoded.verifyReply(reply) == nil) != isStored {
			t.Fatalf("reply to %+v has %d bytes and error %v, isStored is %t", decoded, len(reply), err, isStored)
		}
	})
}

func TestAMinorityDoesNotChangeTheSelectedHeights(t *testing.T) {
	var statuses []MemberStatus
	for _, heights := range [][2]uint64{{0, 0}, {120, 100}, {math.MaxUint64, math.MaxUint64}, {120, 100}, {120, 100}} {
		member := Member{id: roster.NodeID{Role: roster.RoleStorage}}
		statuses = append(statuses, MemberStatus{Member: member, IsReachable: true, Report: Report{Head: heights[0], PrunedHeight: heights[1]}})
	}
	head, prunedHeight := getMedianHeights(statuses)
	for blockCount, expectedCount := range map[int]int{1: 1, 16: 16, 100: 18} {
		heights := selectHeights(head, head-prunedHeight, blockCount)
		if len(heights) != expectedCount || heights[0] < 103 || heights[expectedCount-1] != 120 {
			t.Errorf("heights are %v, expected %d in [103, 120] with 120", heights, expectedCount)
		}
	}
}

package adversary

import (
	"hash/maphash"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/devnet/adversary/attack"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

func TestObstructionAffectsItsShareOfReplies(t *testing.T) {
	const replyCount = 4000
	sent := relayproto.Replies{Height: 5, ReplySize: 1}
	for circuitID := range uint64(replyCount) {
		sent.Entries = append(sent.StartEntry(circuitID), 0)
	}
	for _, test := range []struct {
		attack.Interference
		intactCount, corruptCount, tolerance int
	}{
		{attack.Interference{Method: attack.MethodDrop, Share: 1, FirstHeight: 6}, replyCount, 0, 0},
		{attack.Interference{Method: attack.MethodDrop, Share: 1, FirstHeight: 5}, 0, 0, 0},
		{attack.Interference{Method: attack.MethodCorrupt, Share: 1}, 0, replyCount, 0},
		{attack.Interference{Method: attack.MethodDrop, Share: 0.25}, 3000, 0, 200}, // 7 standard deviations
	} {
		mesh := obstructingMesh{Interference: test.Interference, seed: maphash.MakeSeed()}
		var counts [2]int
		if received, err := relayproto.DecodeReplies(mesh.obstructFrame(slices.Concat(sent.Encode()...))); err == nil {
			for _, reply := range received.All() {
				counts[reply[0]]++
			}
		}
		if max(counts[0]-test.intactCount, test.intactCount-counts[0]) > test.tolerance ||
			counts[1] != test.corruptCount {
			t.Errorf("%d intact and %d corrupt replies, expected %+v", counts[0], counts[1], test)
		}
	}
}

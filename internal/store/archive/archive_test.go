package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestGapsMatchAnArrayOfStates(t *testing.T) {
	const heightCount = 24
	random := rand.New(rand.NewPCG(1, 2))
	var gaps Gaps
	var expected [heightCount + 1]HeightState
	for range 5000 {
		gap := Gap{First: 1 + random.Uint64N(heightCount), Last: 1 + random.Uint64N(heightCount), State: HeightState(random.IntN(3))}
		gaps.Set(gap)
		for height := gap.First; height <= gap.Last; height++ {
			expected[height] = gap.State
		}
		first := 1 + random.Uint64N(heightCount)
		var actual []HeightState
		for part := range gaps.Split(first, heightCount) {
			if len(actual) > 0 && actual[len(actual)-1] == part.State {
				t.Fatalf("gaps %v have adjacent ranges of one state", gaps)
			}
			actual = append(actual, slices.Repeat([]HeightState{part.State}, int(part.CountHeights()))...)
		}
		if !slices.Equal(actual, expected[first:]) {
			t.Fatalf("states from height %d are %v, expected %v", first, actual, expected[first:])
		}
	}
}

func TestProgressOfBothVersionsIsRead(t *testing.T) {
	a := New(Directory(t.TempDir()), epoch.NewTracker(retrievaltest.NewCluster(t, 6).Network))
	requireProgress := func(expected Progress) {
		t.Helper()
		if actual, err := a.ReadProgress(t.Context()); err != nil || fmt.Sprint(actual) != fmt.Sprint(expected) {
			t.Errorf("progress is %v with error %v, expected %v", actual, err, expected)
		}
	}
	version1 := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{1}, 10), 4)
	for _, height := range []uint64{7, 2, 12, 3} {
		version1 = binary.BigEndian.AppendUint64(version1, height)
	}
	requireNoError(t, a.store.WriteObject(t.Context(), a.formatProgressKey(), wire.AppendChecksum(version1)))
	requireProgress(Progress{10, Gaps{{2, 3, StateSkipped, 0}, {7, 7, StateSkipped, 0}}})

	progress := Progress{1 << 40, Gaps{{1, 1 << 30, StateLost, 0}, {1 << 31, 1 << 31, StateUncertified, 1_800_000_000}}}
	requireNoError(t, a.WriteProgress(t.Context(), progress))
	requireProgress(progress)
}

func TestObjectWithTheChunkFramingOfAnEarlierReleaseIsReadableButNotConfirmed(t *testing.T) {
	cluster, data := retrievaltest.NewCluster(t, 6), retrievaltest.GenerateData(1, 150_000)
	a, h := New(Directory(t.TempDir()), epoch.NewTracker(cluster.Network)), cluster.AddBlock(1, data)
	certificate := cluster.CertifyHeader(h)
	object := NewObject(h, certificate, data)
	var framed []byte
	for _, chunk := range append(slices.Collect(slices.Chunk(object.content, 64<<10)), nil) {
		framed = fmt.Appendf(framed, "%x;chunk-signature=%s\r\n%s\r\n", len(chunk), strings.Repeat("0", 64), chunk)
	}
	requireNoError(t, a.WriteBlock(t.Context(), Object{object.id, framed}))
	if block, err := a.ReadCertifiedBlock(t.Context(), object.id); err != nil || !bytes.Equal(block.Data, data) {
		t.Errorf("block has %d bytes with error %v, expected the original", len(block.Data), err)
	}
	if err := a.CheckObjectSize(t.Context(), h, certificate); !errors.Is(err, ErrCorrupt) {
		t.Errorf("error of the size check is %v, expected %v", err, ErrCorrupt)
	}
}

func TestListingSpansPagesAndDirectoriesAndOmitsOtherFiles(t *testing.T) {
	a := New(pagedStore{Directory(t.TempDir())}, epoch.NewTracker(retrievaltest.NewCluster(t, 6).Network))
	ids := []altda.BlockID{{Height: 1}, {Height: 9_999}, {Height: 10_000}, {Height: 10_000, Hash: [32]byte{1}}, {Height: 1 << 40}}
	requireNoError(t, a.WriteProgress(t.Context(), Progress{}))
	for _, id := range ids {
		requireNoError(t, a.WriteBlock(t.Context(), Object{id, []byte("content")}))
		requireNoError(t, a.store.WriteObject(t.Context(), a.formatBlockKey(id)+".bak", nil))
	}
	for heights, expected := range map[[2]uint64][]altda.BlockID{{1, 1 << 50}: ids, {2, 10_000}: ids[1:4], {10_000, 10_000}: ids[2:4], {2, 3}: nil} {
		var actual []altda.BlockID
		for listed, err := range a.ListBlocks(t.Context(), heights[0], heights[1]) {
			requireNoError(t, err)
			actual = append(actual, listed.BlockID)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("heights %v have the blocks %v, expected %v", heights, actual, expected)
		}
	}
}

// pagedStore lists at most three objects at a time.
type pagedStore struct{ Store }

func (s pagedStore) ListObjects(ctx context.Context, keyPrefix, afterKey string) ([]ObjectInfo, error) {
	objects, err := s.Store.ListObjects(ctx, keyPrefix, afterKey)
	return objects[:min(len(objects), 3)], err
}

package blockcache

import (
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
)

func TestStorageNodeReusesItsBlockBuffersAtTheReferenceLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &service.Runtime{Self: roster.NodeID{Role: roster.RoleStorage}}
		server.Network = &roster.Network{MaxBlockSize: expectedBlockSize}
		hasRemainingReservation.Store(false)
		ReserveRemainingBuffers(t.Context(), server, func() bool { return false })

		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		cache := New(newTestRuntime(roster.RoleStorage), nil)
		for height := range uint64(40) {
			cache.ReclaimBuffers(height)
			var buffers [decoderBufferCount][]byte
			for index := range buffers {
				buffers[index] = bufferpool.Allocate(expectedBlockSize)
			}
			verified := header.Header{Height: height, Commitment: square.Commitment{BlockLength: expectedBlockSize}}
			cache.insertBlock(&Block{Header: verified, Hash: verified.Hash(), data: buffers[0]})
			for _, buffer := range buffers[1:] {
				bufferpool.Recycle(buffer)
			}
			for range 4 {
				time.Sleep(time.Second)
				cache.ExpireBlocks(time.Now())
				cache.ReserveNextBuffers(time.Now())
			}
		}
		runtime.ReadMemStats(&after)
		if len(cache.blocks) < 14 {
			t.Errorf("%d blocks are cached, expected the 14 that are younger than 60 s", len(cache.blocks))
		}
		const expectedCount = uint64(budget.BlockLifetime/(4*time.Second)) + decoderBufferCount - reservedBufferCount
		if count := (after.TotalAlloc - before.TotalAlloc) / expectedBlockSize; count > expectedCount {
			t.Errorf("40 blocks allocated %d buffers beyond the reserved ones, expected at most %d", count, expectedCount)
		}
	})
}

func TestFirstBlockOfTheLargeLoadNeedsNoNewBuffer(t *testing.T) {
	server := newTestRuntime(roster.RoleRelay)
	server.Network.MaxBytesPerSecond = roster.LargeLimits.MaxBytesPerSecond
	reserveFirstBuffers(server)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	geometry, _ := square.NewGeometry(square.MaxBlockLength)
	for _, size := range slices.Repeat([]int{geometry.QuadrantSize(), geometry.QuadrantSize(), geometry.PlaneSize() - 2*geometry.QuadrantSize()}, 2) {
		bufferpool.Allocate(size)
	}
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc >= expectedBlockSize {
		t.Errorf("the planes of a square allocated %d bytes, expected less than one buffer", after.TotalAlloc-before.TotalAlloc)
	}
}

func TestGrowingCacheHasTheNextBufferReadyAtTheLargeLoad(t *testing.T) {
	const size = 12 << 20 // Larger than expectedBlockSize, and used by no other test.
	for _, role := range []roster.Role{roster.RoleStorage, roster.RoleRelay} {
		synctest.Test(t, func(t *testing.T) {
			cache := New(newTestRuntime(role), nil)
			for height := range uint64(6) {
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				data := bufferpool.Allocate(size)
				if runtime.ReadMemStats(&after); height > 0 && after.TotalAlloc-before.TotalAlloc >= size {
					t.Errorf("%v: block %d needed a new buffer", role, height)
				}
				verified := header.Header{Height: height, Commitment: square.Commitment{BlockLength: size}}
				block := &Block{Header: verified, Hash: verified.Hash(), data: data, userCount: 2} // It has no square to release.
				cache.insertBlock(block)
				cache.RetainSquare(block)
				time.Sleep(time.Second)
				cache.ReserveNextBuffers(time.Now())
				time.Sleep(time.Second)
			}
		})
	}
}

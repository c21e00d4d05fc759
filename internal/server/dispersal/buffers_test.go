package dispersal

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
)

func TestStorageNodeAllocatesNoBlockBufferAtTheReferenceLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &service.Runtime{Self: roster.NodeID{Role: roster.RoleStorage}}
		server.Network = &roster.Network{MaxBlockSize: expectedBlockSize}
		hasRemainingReservation.Store(false)
		(&Replica{ctx: t.Context(), runtime: server, downloads: new(downloadTable)}).reserveRemainingBuffers()

		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		cache := newBlockCache(roster.RoleStorage, nil, blockCacheLifetime)
		for height := range uint64(40) {
			cache.reclaimBuffers(height, expectedBlockSize)
			var buffers [decoderBufferCount][]byte
			for index := range buffers {
				buffers[index] = bufferpool.Allocate(expectedBlockSize)
			}
			verified := header.Header{Height: height, Commitment: square.Commitment{BlockLength: expectedBlockSize}}
			cache.addBlock(&cachedBlock{header: verified, hash: verified.Hash(), data: buffers[0]})
			for _, buffer := range buffers[1:] {
				bufferpool.Recycle(buffer)
			}
			for range 4 {
				time.Sleep(time.Second)
				cache.expireBlocks(time.Now())
				cache.reserveBuffers(time.Now())
			}
		}
		runtime.ReadMemStats(&after)
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes >= expectedBlockSize {
			t.Errorf("40 blocks allocated %d bytes, expected less than one buffer", allocatedBytes)
		}
	})
}

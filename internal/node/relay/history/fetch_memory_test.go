package history

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/square"
)

func TestFetchWaitsUntilTheShardsOfItsBlockFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		geometry, _ := square.NewGeometry(square.MaxBlockLength)
		account, start := budget.NewAccount(3*square.MaxBlockLength), time.Now()
		time.AfterFunc(time.Second, reserveShardMemory(t.Context(), account, geometry))
		reserveShardMemory(t.Context(), account, geometry)()
		if delay := time.Since(start); delay < time.Second || account.GetUsedSize() != 0 {
			t.Errorf("the second block waited %v and left %d bytes, expected at least 1s and 0", delay, account.GetUsedSize())
		}
	})
}

package inspection_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
)

// auditAfterReplacements replaces diskCount disks of each role, and audits once the others have pruned height 1.
func auditAfterReplacements(t *testing.T, diskCount int) (err error) {
	synctest.Test(t, func(t *testing.T) {
		c := storagetest.NewCluster(t, 6)
		c.Network.Retention = 40 * time.Second
		c.StartNodes(c.ListNodes()...)
		c.WaitUntilReady(c.Storage...)
		storeBlock(c, 1, c.Storage)
		time.Sleep(25 * time.Second)
		for index := range diskCount {
			c.RestartWithout("", c.Storage[index], c.Relays[index])
			time.Sleep(10 * time.Second / time.Duration(diskCount))
		}
		storeBlock(c, 2, c.Storage)
		storeBlock(c, 3, c.Storage)
		time.Sleep(12 * time.Second)
		_, err = newInspector(t, c, nil).AuditStorage(t.Context(), 3)
	})
	return err
}

func TestAuditPassesNodesThatPruneBeforeAMajorityWithNewDisks(t *testing.T) {
	if err := auditAfterReplacements(t, 4); err != nil {
		t.Error(err)
	}
}

func TestAuditPassesTheLastNodeWithItsOriginalDisk(t *testing.T) {
	knownissuetest.ExpectFailure(t, auditAfterReplacements(t, 5))
}

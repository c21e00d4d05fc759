package inspection_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/inspection"
	"github.com/baltra/dasnet/internal/transport"
)

// auditAfterReplacements replaces diskCount disks of each role, and audits once the others have pruned height 1.
// It audits again after restarting the replaced servers without the files removedNames.
func auditAfterReplacements(t *testing.T, diskCount int, removedNames ...string) (err error) {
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
		if _, err = newInspector(t, c, nil).AuditStorage(t.Context(), 3); err != nil {
			return
		}
		replaced := slices.Concat(c.Storage[:diskCount], c.Relays[:diskCount])
		c.StopNodes(replaced...)
		for _, name := range removedNames {
			c.RemovePath(name, replaced...)
		}
		c.StartNodes(replaced...)
		time.Sleep(2 * time.Second)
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
	if err := auditAfterReplacements(t, 5); err != nil {
		t.Error(err)
	}
}

func TestAuditPassesNodesBesideNewDisksWithoutAHeadLog(t *testing.T) {
	if err := auditAfterReplacements(t, 4, "head-log"); err != nil {
		t.Error(err)
	}
}

func TestAuditPassesTheLastOriginalDiskBesideDisksWithoutAHeadLog(t *testing.T) {
	if err := auditAfterReplacements(t, 5, "head-log"); err != nil {
		t.Error(err)
	}
}

// collusionProxy makes the servers of each role after the first honestCount report hidden as pruned, and lack its shards.
type collusionProxy struct {
	transport.Requester
	hidden      storagetest.Block
	honestCount int
}

func (p collusionProxy) Request(ctx context.Context, node roster.NodeID, kind transport.Kind, payload []byte, maxReplySize int) ([]byte, error) {
	reply, err := p.Requester.Request(ctx, node, kind, payload, maxReplySize)
	switch {
	case err != nil || node.Index < p.honestCount:
	case kind == inspection.KindGetStatus:
		var report inspection.Report
		if err = json.Unmarshal(reply, &report); err == nil {
			report.PrunedHeight = p.hidden.Header.Height
			reply, err = json.Marshal(report)
		}
	case kind == inspection.KindProveCell && bytes.Contains(payload, p.hidden.Header.Append(nil)):
		reply = nil
	}
	return reply, err
}

// checkColludersFail replaces diskCount honest disks of each role, and returns an error if the audit passes a colluder.
func checkColludersFail(t *testing.T, colluderCount, diskCount int) error {
	return auditColluders(t, colluderCount, 3, func(c *storagetest.Cluster) storagetest.Block {
		hidden := storeBlock(c, 1, c.Storage)
		for index := range diskCount {
			c.RestartWithout("", c.Storage[index], c.Relays[index])
			time.Sleep(3 * time.Second)
		}
		storeBlock(c, 2, c.Storage)
		storeBlock(c, 3, c.Storage)
		return hidden
	})
}

// checkColludersFailAfterUpgrade restarts all servers at height 1 without a head log, as an earlier release leaves them.
func checkColludersFailAfterUpgrade(t *testing.T, hiddenHeight int) error {
	return auditColluders(t, 2, 4, func(c *storagetest.Cluster) storagetest.Block {
		blocks := []storagetest.Block{storeBlock(c, 1, c.Storage)}
		time.Sleep(3 * time.Second)
		c.RestartWithout("head-log", slices.Concat(c.Storage, c.Relays)...)
		time.Sleep(3 * time.Second)
		for height := uint64(2); height <= 4; height++ {
			blocks = append(blocks, storeBlock(c, height, c.Storage))
		}
		return blocks[hiddenHeight-1]
	})
}

// auditColluders returns an error if the audit passes a colluder. storeBlocks stores blockCount blocks and returns the hidden one.
func auditColluders(t *testing.T, colluderCount, blockCount int, storeBlocks func(*storagetest.Cluster) storagetest.Block) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		c := storagetest.NewCluster(t, 6)
		c.StartNodes(c.ListNodes()...)
		c.WaitUntilReady(c.Storage...)
		hidden, honestCount := storeBlocks(c), len(c.Storage)-colluderCount
		reader := c.Hub.NewReader()
		defer reader.Close()
		report, _ := inspection.NewInspector(collusionProxy{reader, hidden, honestCount}, c.Network).AuditStorage(t.Context(), blockCount)
		for index, node := range report.Nodes {
			if index < honestCount && !node.HasPassed {
				t.Errorf("an honest node failed: %+v", node)
			} else if index >= honestCount && node.HasPassed {
				violation = fmt.Errorf("%s passed without the shards of height %d", node.Name, hidden.Header.Height)
			}
		}
	})
	return violation
}

func TestAuditFailsAColludingThirdThatReportsBlocksAsPruned(t *testing.T) {
	for diskCount := range 2 {
		if err := checkColludersFail(t, 2, diskCount); err != nil {
			t.Errorf("diskCount %d: %v", diskCount, err)
		}
	}
}

func TestAuditFailsFewerLiarsThanAThird(t *testing.T) {
	for _, diskCount := range []int{0, 3} {
		if err := checkColludersFail(t, 1, diskCount); err != nil {
			t.Errorf("diskCount %d: %v", diskCount, err)
		}
	}
}

func TestAuditFailsAColludingThirdBesideAThirdWithNewDisks(t *testing.T) {
	knownissuetest.ExpectFailure(t, checkColludersFail(t, 2, 2))
}

func TestAuditFailsAColludingThirdForBlocksAfterAnUpgrade(t *testing.T) {
	if err := checkColludersFailAfterUpgrade(t, 2); err != nil {
		t.Error(err)
	}
}

func TestAuditFailsAColludingThirdForBlocksBeforeAnUpgrade(t *testing.T) {
	knownissuetest.ExpectFailure(t, checkColludersFailAfterUpgrade(t, 1))
}

func TestAuditPassesNodesThatPruneBeforeARestartedMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := storagetest.NewCluster(t, 6)
		c.Network.Retention = 40 * time.Second
		c.StartNodes(c.ListNodes()...)
		c.WaitUntilReady(c.Storage...)
		storeBlock(c, 1, c.Storage)
		time.Sleep(25 * time.Second)
		restarted := slices.Concat(c.Storage[:4], c.Relays[:4])
		c.StopNodes(restarted...)
		c.StartNodes(restarted...)
		time.Sleep(10 * time.Second)
		storeBlock(c, 2, c.Storage)
		storeBlock(c, 3, c.Storage)
		time.Sleep(12 * time.Second)
		if _, err := newInspector(t, c, nil).AuditStorage(t.Context(), 3); err != nil {
			t.Error(err)
		}
	})
}

// auditAfterBurst restarts serverCount servers of each role without removedName, and audits once the others have pruned every block.
func auditAfterBurst(t *testing.T, serverCount int, removedName string) (err error) {
	synctest.Test(t, func(t *testing.T) {
		c := storagetest.NewCluster(t, 6)
		c.Network.Retention = 40 * time.Second
		c.StartNodes(c.ListNodes()...)
		c.WaitUntilReady(c.Storage...)
		for height := range uint64(4) {
			storeBlock(c, height+1, c.Storage)
		}
		time.Sleep(20 * time.Second)
		for index := range serverCount {
			c.RestartWithout(removedName, c.Storage[index], c.Relays[index])
			time.Sleep(2 * time.Second)
		}
		time.Sleep(18 * time.Second)
		var report inspection.AuditReport
		if report, err = newInspector(t, c, nil).AuditStorage(t.Context(), 4); len(report.Heights) == 0 {
			t.Fatalf("no height was audited: %v", err)
		}
	})
	return err
}

func TestAuditPassesNodesThatPrunedABurstBeforeTheMajority(t *testing.T) {
	if err := auditAfterBurst(t, 5, ""); err != nil {
		t.Errorf("after disk replacements: %v", err)
	}
	if err := auditAfterBurst(t, 4, "absent"); err != nil {
		t.Errorf("after restarts: %v", err)
	}
}

func TestAuditPassesTheLastNodeThatWasNotRestarted(t *testing.T) {
	if err := auditAfterBurst(t, 5, "absent"); err != nil {
		t.Error(err)
	}
}

func TestAuditPassesTheOnlyNodesThatRanThroughAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := storagetest.NewCluster(t, 6)
		c.Network.Retention = 40 * time.Second
		c.StartNodes(c.ListNodes()...)
		c.WaitUntilReady(c.Storage...)
		storeBlock(c, 1, c.Storage)
		time.Sleep(5 * time.Second)
		stopped := slices.Concat(c.Storage[1:], c.Relays[1:])
		c.StopNodes(stopped...)
		time.Sleep(c.Network.Retention)
		c.StartNodes(stopped...)
		time.Sleep(5 * time.Second)
		if report, err := newInspector(t, c, nil).AuditStorage(t.Context(), 1); err != nil || len(report.Heights) != 1 || report.Nodes[0].ProvenShardCount != 0 {
			t.Errorf("the error is %v for %+v, expected a pass of storage-0 without height 1", err, report)
		}
	})
}

func TestAuditFailsAColludingThirdForNewBlocksAfterARestart(t *testing.T) {
	if err := checkColludersFailAfterUpgrade(t, 3); err != nil {
		t.Error(err)
	}
}

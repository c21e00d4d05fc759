package runner

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/baltra/dasnet/internal/devnet/scenario"
)

func TestDiskEventsChangeShardFiles(t *testing.T) {
	n := &node{NodeEntry: NodeEntry{DataDirectory: filepath.Join(t.TempDir(), "storage-0")}}
	if err := os.CopyFS(n.DataDirectory, fstest.MapFS{"shards/1.shards": {Data: []byte("abcd")}, "ledger": {Data: []byte("0123456789")}}); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		event           scenario.Event
		expectedContent string
		expectedSize    int64
	}{
		{scenario.Event{Action: scenario.ActionSnapshot}, "abcd", 14},
		{scenario.Event{Action: scenario.ActionCorruptShards}, "ab\x9cd", 14},
		{scenario.Event{Action: scenario.ActionTruncateShards}, "ab", 12},
		{scenario.Event{Action: scenario.ActionRestart, Disk: scenario.DiskSame}, "ab", 12},
		{scenario.Event{Action: scenario.ActionRestart, Disk: scenario.DiskOld}, "abcd", 14},
		{scenario.Event{Action: scenario.ActionDestroyCopies}, "", 0},
		{scenario.Event{Action: scenario.ActionRestart, Disk: scenario.DiskOld}, "", 0},
	} {
		err := n.applyDiskEvent(step.event)
		content, _ := os.ReadFile(filepath.Join(n.DataDirectory, "shards", "1.shards"))
		if size := measureDirectory(n.DataDirectory); err != nil || string(content) != step.expectedContent || size != step.expectedSize {
			t.Errorf("step %+v left content %q and %d bytes, error %v", step, content, size, err)
		}
	}
	if n.applyDiskEvent(scenario.Event{Action: scenario.ActionCorruptShards}) == nil {
		t.Error("corrupting an empty directory succeeded, although it injects no fault")
	}
}

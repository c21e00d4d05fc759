package service

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func gatherGauges(t *testing.T, collector prometheus.Collector) map[string]float64 {
	t.Helper()
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(collector)
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	values := make(map[string]float64)
	for _, family := range families {
		values[family.GetName()] = family.GetMetric()[0].GetGauge().GetValue()
	}
	return values
}

func TestDiskMetricsFollowTheDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
		if err := os.Symlink(directory, link); err != nil {
			t.Fatal(err)
		}
		collector := &diskCollector{directory: link}
		values := gatherGauges(t, collector)
		if available := values["dasnet_disk_available_bytes"]; len(values) != 2 || available <= 0 || available > values["dasnet_disk_size_bytes"] {
			t.Errorf("metrics before the first traversal are %v, expected only the file system's space", values)
		}
		go collector.measureDataPeriodically(t.Context())
		for index, name := range []string{"ledger.db", "shards/1", "shards/2"} {
			path := filepath.Join(directory, name)
			if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, make([]byte, 1000), 0o600)); err != nil {
				t.Fatal(err)
			}
			time.Sleep(2 * minTraversalPause)
			synctest.Wait()
			if actual, expected := gatherGauges(t, collector)["dasnet_data_size_bytes"], float64(1000*(index+1)); actual != expected {
				t.Errorf("dasnet_data_size_bytes is %v, expected %v", actual, expected)
			}
		}
	})
}

func TestMissingDirectoryIsNotReportedAsAFullDisk(t *testing.T) {
	if values := gatherGauges(t, &diskCollector{directory: filepath.Join(t.TempDir(), "missing")}); len(values) > 0 {
		t.Errorf("metrics are %v, expected none", values)
	}
}

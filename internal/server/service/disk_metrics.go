package service

import (
	"context"
	"io/fs"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/dasnet/internal/base/timing"
)

const (
	// A directory can hold a file per block, so the pause after a traversal is traversalPauseFactor times its duration.
	traversalPauseFactor = 200
	minTraversalPause    = time.Minute
	maxTraversalPause    = time.Hour
)

var (
	diskSizeDescription      = prometheus.NewDesc("dasnet_disk_size_bytes", "Size of the file system that holds the node's data.", nil, nil)
	diskAvailableDescription = prometheus.NewDesc("dasnet_disk_available_bytes", "Space that the node can still fill on that file system.", nil, nil)
	dataSizeDescription      = prometheus.NewDesc("dasnet_data_size_bytes", "Total size of the node's files. It is measured in the background.", nil, nil)
)

// diskCollector omits a metric whose value it does not know.
type diskCollector struct {
	directory string
	dataSize  atomic.Pointer[int64]
}

// WatchDisk exports the size of directory and the space of its file system. Call it at most once, before Run.
func (s *HTTPServer) WatchDisk(directory string) {
	collector := &diskCollector{directory: directory}
	s.Metrics.MustRegister(collector)
	s.AddTask(collector.measureDataPeriodically)
}

func (c *diskCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- diskSizeDescription
	descriptions <- diskAvailableDescription
	descriptions <- dataSizeDescription
}

func (c *diskCollector) Collect(metrics chan<- prometheus.Metric) {
	if size, available, err := getDiskSpace(c.directory); err == nil {
		metrics <- prometheus.MustNewConstMetric(diskSizeDescription, prometheus.GaugeValue, float64(size))
		metrics <- prometheus.MustNewConstMetric(diskAvailableDescription, prometheus.GaugeValue, float64(available))
	}
	if size := c.dataSize.Load(); size != nil {
		metrics <- prometheus.MustNewConstMetric(dataSizeDescription, prometheus.GaugeValue, float64(*size))
	}
}

func (c *diskCollector) measureDataPeriodically(ctx context.Context) {
	for ctx.Err() == nil {
		start := time.Now()
		size := sumFileSizes(ctx, c.directory)
		c.dataSize.Store(&size)
		timing.Sleep(ctx, min(max(traversalPauseFactor*time.Since(start), minTraversalPause), maxTraversalPause))
	}
}

// sumFileSizes skips the files that it cannot examine, because pruning deletes files meanwhile.
func sumFileSizes(ctx context.Context, directory string) (size int64) {
	// Unlike filepath.WalkDir, this follows directory if it is a symbolic link.
	_ = fs.WalkDir(os.DirFS(directory), ".", func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return ctx.Err()
	})
	return size
}

package producer

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/square"
)

// immediateCertifier certifies each block instead of dispersing it.
type immediateCertifier struct{ producer *producer }

func (immediateCertifier) IsWaiting(header.Hash) bool { return false }

func (immediateCertifier) SetLatestCertificate(header.Header, header.Certificate) {}

func (immediateCertifier) ConfirmHeader(context.Context, header.Header, header.Certificate) error {
	return nil
}

func (c immediateCertifier) Disperse(signed header.Header, _ *square.Square, _ int) {
	c.producer.handleCertificate(signed, nil)
}

// BenchmarkSubmit8MiB measures the time from the first byte of a request on
// loopback to the signed header: receive, fsync, extend, bind and sign.
func BenchmarkSubmit8MiB(b *testing.B) {
	cluster := retrievaltest.NewCluster(b, 6)
	cluster.Network.MinBlockInterval = time.Millisecond
	cluster.Network.MaxBytesPerSecond = 8 << 30
	p, err := newProducer(newClusterRuntime(b, newReservationServers(b, cluster, func() bool { return false }), b.TempDir()), Options{})
	if err != nil {
		b.Fatal(err)
	}
	p.sender = immediateCertifier{p}
	if err := p.restoreState(); err != nil {
		b.Fatal(err)
	}
	var server sync.WaitGroup
	server.Go(func() { _ = p.runtime.Run(b.Context(), p.listTasks()...) })
	b.Cleanup(server.Wait)

	data := retrievaltest.GenerateData(1, 8<<20)
	var durations []time.Duration
	for b.Loop() {
		start := time.Now()
		response, err := http.Post("http://"+p.runtime.HTTPAddress+"/v1/blocks", "", bytes.NewReader(data))
		if err != nil || response.StatusCode != http.StatusOK {
			b.Fatalf("response is %v and error is %v", response, err)
		}
		_ = response.Body.Close()
		durations = append(durations, time.Since(start))
	}
	slices.Sort(durations)
	b.ReportMetric(durations[0].Seconds()*1000, "min-ms")
	b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "p50-ms")
}

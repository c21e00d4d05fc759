//go:build unix

package lightlink

import (
	"errors"
	"runtime"
	"syscall"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
)

const (
	statusRequestSize = 20
	statusReplySize   = 60
)

// getCPUTime returns the user and system time of the process in nanoseconds.
func getCPUTime(b *testing.B) int64 {
	var usage syscall.Rusage
	requireError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage), nil)
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// measureCPU runs operation in b.Loop and reports the user and system time of both ends.
func measureCPU(b *testing.B, operation func()) {
	b.ReportAllocs()
	startTime := getCPUTime(b)
	for b.Loop() {
		operation()
	}
	b.ReportMetric(float64(getCPUTime(b)-startTime)/float64(b.N), "cpu-ns/op")
}

func transferMessage(t testing.TB, writer, reader Conn, message []byte) {
	requireError(t, writer.Write(message), nil)
	_, err := reader.Read()
	requireError(t, err, nil)
}

func BenchmarkRoundTrip(b *testing.B) {
	client, server := startTCPRelay(b).connect(b)
	request := make([]byte, statusRequestSize)
	reply := make([]byte, statusReplySize)
	measureCPU(b, func() {
		transferMessage(b, client, server, request)
		transferMessage(b, server, client, reply)
	})
}

func BenchmarkDownlinkMessage(b *testing.B) {
	client, server := startTCPRelay(b).connect(b)
	for name, size := range map[string]int{"samples": 19_000, "fraud-proof": 108_000} {
		b.Run(name, func(b *testing.B) {
			message := make([]byte, size)
			measureCPU(b, func() { transferMessage(b, server, client, message) })
		})
	}
}

func BenchmarkDial(b *testing.B) {
	relay := startTCPRelay(b)
	measureCPU(b, func() {
		client, server := relay.connect(b)
		requireError(b, errors.Join(server.Close(), client.Close()), nil)
	})
}

func BenchmarkNewDialer(b *testing.B) {
	network, _ := rostertest.NewNetwork(b, 200, 64)
	measureCPU(b, func() { _, _ = NewDialer(network, nil) })
}

func readMemoryStatistics() (statistics runtime.MemStats) {
	runtime.GC()
	runtime.GC() // The second collection empties every sync.Pool.
	runtime.ReadMemStats(&statistics)
	return statistics
}

func readInLoop(conn Conn, received chan<- struct{}) {
	for _, err := conn.Read(); err == nil; _, err = conn.Read() {
		received <- struct{}{}
	}
}

// readOnNewGoroutines discards the stack that each message has grown.
func readOnNewGoroutines(conn Conn, received chan<- struct{}) {
	if conn.WaitForData() != nil {
		return
	}
	if _, err := conn.Read(); err == nil {
		go readOnNewGoroutines(conn, received)
		received <- struct{}{}
	}
}

// measureIdleEnd returns the heap and stack bytes of one end of a connection that has received a
// message and is blocked in Read, as the mean over both ends of connectionCount connections.
func measureIdleEnd(
	t testing.TB, relay *testRelay, connectionCount int, readMessages func(Conn, chan<- struct{}),
) (heapSize, stackSize float64) {
	received := make(chan struct{})
	ends := make([]Conn, 0, 2*connectionCount)
	beforeDial := readMemoryStatistics()
	for range connectionCount {
		client, server := relay.connect(t)
		ends = append(ends, client, server)
	}
	beforeRead := readMemoryStatistics()
	for _, conn := range ends {
		go readMessages(conn, received)
	}
	for _, conn := range ends {
		requireError(t, conn.Write(make([]byte, statusReplySize)), nil)
		<-received
	}
	idle := readMemoryStatistics()
	heapSize = float64(idle.HeapAlloc) - float64(beforeDial.HeapAlloc)
	stackSize = float64(idle.StackInuse) - float64(beforeRead.StackInuse)
	return heapSize / float64(len(ends)), stackSize / float64(len(ends))
}

func TestIdleConnectionRetainsLittleHeap(t *testing.T) {
	const maxHeapSize = 2560
	if heapSize, _ := measureIdleEnd(t, startTCPRelay(t), 200, readInLoop); heapSize > maxHeapSize {
		t.Errorf("an idle end retains %.0f bytes of heap, expected at most %d", heapSize, maxHeapSize)
	}
}

// BenchmarkIdleConnection needs -benchtime 1x, and a process for each case, because the runtime
// reuses goroutines and poll descriptors.
func BenchmarkIdleConnection(b *testing.B) {
	reportSizes := func(b *testing.B, relay *testRelay, readMessages func(Conn, chan<- struct{})) {
		heapSize, stackSize := measureIdleEnd(b, relay, 4000, readMessages)
		b.ReportMetric(heapSize, "heap-B/end")
		b.ReportMetric(stackSize, "stack-B/end")
		b.ReportMetric(0, "ns/op")
	}
	b.Run("loop", func(b *testing.B) { reportSizes(b, startTCPRelay(b), readInLoop) })
	b.Run("new-goroutine", func(b *testing.B) { reportSizes(b, startTCPRelay(b), readOnNewGoroutines) })
	b.Run("tls", func(b *testing.B) { reportSizes(b, startTLSRelay(b), readOnNewGoroutines) })
}

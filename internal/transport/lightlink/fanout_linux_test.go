package lightlink

import (
	"runtime"
	"sync"
	"testing"

	"github.com/prometheus/procfs"
)

const fanOutConnectionCount = 4000

func countReadsAndWrites(b *testing.B) float64 {
	self, err := procfs.Self()
	requireError(b, err, nil)
	transfers, err := self.IO()
	requireError(b, err, nil)
	return float64(transfers.SyscR + transfers.SyscW)
}

// measureFanOut reports the costs per connection, at both ends, of rounds in which startExchange
// causes one message to the client of each connection. The relay answers each message.
func measureFanOut(b *testing.B, startExchange func(client, server Conn) error) {
	relay := startTCPRelay(b)
	var received sync.WaitGroup
	var clients, servers [fanOutConnectionCount]Conn
	startReading := func(conn Conn, handleMessage func()) {
		go func() {
			for _, err := conn.Read(); err == nil; _, err = conn.Read() {
				handleMessage()
			}
		}()
	}
	reply := make([]byte, statusReplySize)
	for index := range clients {
		clients[index], servers[index] = relay.connect(b)
		startReading(clients[index], received.Done)
		startReading(servers[index], func() { _ = servers[index].Write(reply) })
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	initialCallCount, initialCPUTime := countReadsAndWrites(b), getCPUTime(b)
	for b.Loop() {
		received.Add(fanOutConnectionCount)
		for index := range clients {
			requireError(b, startExchange(clients[index], servers[index]), nil)
		}
		received.Wait()
	}
	exchangeCount := float64(b.N * fanOutConnectionCount)
	b.ReportMetric(float64(getCPUTime(b)-initialCPUTime)/exchangeCount, "cpu-ns/conn")
	b.ReportMetric((countReadsAndWrites(b)-initialCallCount)/exchangeCount, "syscalls/conn")
	runtime.ReadMemStats(&after)
	b.ReportMetric(float64(after.Mallocs-before.Mallocs)/exchangeCount, "allocs/conn")
	b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/exchangeCount, "B/conn")
}

func BenchmarkFanOutSamples(b *testing.B) {
	samples := make([]byte, 19_000)
	measureFanOut(b, func(_, server Conn) error { return server.Write(samples) })
}

func BenchmarkFanOutKeepalives(b *testing.B) {
	request := make([]byte, statusRequestSize)
	measureFanOut(b, func(client, _ Conn) error { return client.Write(request) })
}

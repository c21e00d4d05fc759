package process

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"testing"
)

func TestWritesAndPacketsAreCountedAlsoAfterTheirSocketCloses(t *testing.T) {
	const roundTripCount = 100
	self := &Process{command: &exec.Cmd{Process: &os.Process{Pid: os.Getpid()}}}
	readCounts := func() (writeCount, packetCount int64) {
		sockets, socketsErr := ReadSocketPackets()
		packetCount, packetsErr := self.CountSentPackets(sockets)
		usage, usageErr := self.ReadUsage()
		if err := errors.Join(socketsErr, packetsErr, usageErr); err != nil {
			t.Fatal(err)
		}
		return usage.WriteCount, packetCount
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	client, dialErr := net.Dial("tcp", listener.Addr().String())
	server, acceptErr := listener.Accept()
	if err := errors.Join(dialErr, acceptErr, listener.Close()); err != nil {
		t.Fatal(err)
	}
	initialWriteCount, initialPacketCount := readCounts()
	for range 2 * roundTripCount {
		_, writeErr := client.Write([]byte{1})
		_, readErr := server.Read([]byte{0})
		if err := errors.Join(writeErr, readErr); err != nil {
			t.Fatal(err)
		}
		client, server = server, client
	}
	readCounts()
	if err := errors.Join(client.Close(), server.Close()); err != nil {
		t.Fatal(err)
	}
	writeCount, packetCount := readCounts()
	for name, count := range map[string]int64{"writes": writeCount - initialWriteCount, "packets": packetCount - initialPacketCount} {
		if count < 2*roundTripCount || count > 3*roundTripCount {
			t.Errorf("%d %s in %d round trips", count, name, roundTripCount)
		}
	}
}

//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// The relay process writes its endpoints to standard output, and then answers each command on
// standard input with its counters. All are JSON.

type endpoints struct {
	TCPAddress, UDPAddress string
	NetworkFile            []byte
	// Certificate is in DER, and nil without TLS.
	Certificate []byte
}

type command struct {
	// BroadcastSize, if positive, is the size of a message to send on every link.
	BroadcastSize   int
	CollectsGarbage bool
	// IsRefusing makes the relay refuse new links until the next command.
	IsRefusing bool
}

type counters struct {
	// These are cumulative. Packets and their bytes are counted in both directions together.
	CPUTime                   time.Duration
	PacketCount, TrafficSize  uint64
	HandshakeCount, SentCount int
	// These are current values.
	ResidentSize, LinkCount int
}

func (c counters) subtractCumulative(earlier counters) counters {
	c.CPUTime -= earlier.CPUTime
	c.PacketCount -= earlier.PacketCount
	c.TrafficSize -= earlier.TrafficSize
	c.HandshakeCount -= earlier.HandshakeCount
	c.SentCount -= earlier.SentCount
	return c
}

func readProcessCounters() (counters, error) {
	process, err := procfs.Self()
	if err != nil {
		return counters{}, err
	}
	var usage syscall.Rusage
	usageError := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	statistics, statisticsError := process.Stat()
	interfaces, interfacesError := process.NetDev()
	return counters{
		CPUTime:      time.Duration(usage.Utime.Nano() + usage.Stime.Nano()),
		PacketCount:  interfaces["lo"].RxPackets,
		TrafficSize:  interfaces["lo"].RxBytes,
		ResidentSize: statistics.ResidentMemory(),
	}, errors.Join(usageError, statisticsError, interfacesError)
}

func serveCommands(public endpoints, r *relay) error {
	commands := json.NewDecoder(os.Stdin)
	replies := json.NewEncoder(os.Stdout)
	if err := replies.Encode(public); err != nil {
		return err
	}
	for commands.More() {
		var next command
		if err := commands.Decode(&next); err != nil {
			return err
		}
		current, err := r.executeCommand(next)
		if err != nil {
			return err
		}
		if err := replies.Encode(current); err != nil {
			return err
		}
	}
	return nil
}

// relayProcess is the client's handle on the relay.
type relayProcess struct {
	process  *exec.Cmd
	commands io.WriteCloser
	replies  *json.Decoder
}

func startRelayProcess(ctx context.Context, designName string) (*relayProcess, error) {
	process := exec.CommandContext(ctx, "/proc/self/exe")
	process.Env = append(os.Environ(), relayVariable+"="+designName, "GOMAXPROCS=1")
	process.Stderr = os.Stderr
	commands, inputError := process.StdinPipe()
	replies, outputError := process.StdoutPipe()
	if err := errors.Join(inputError, outputError); err != nil {
		return nil, err
	}
	return &relayProcess{process: process, commands: commands, replies: json.NewDecoder(replies)}, process.Start()
}

func (p *relayProcess) sendCommand(c command) (current counters, err error) {
	if err := json.NewEncoder(p.commands).Encode(c); err != nil {
		return current, err
	}
	err = p.replies.Decode(&current)
	return current, err
}

// Close waits for the relay to exit.
func (p *relayProcess) Close() error { return errors.Join(p.commands.Close(), p.process.Wait()) }

package netem_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"reflect"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"github.com/baltra/dasnet/internal/transport/netem"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const target = "target.invalid:1"

func requireError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func requireElapsed(t *testing.T, start time.Time, expected time.Duration) {
	t.Helper()
	if elapsed := time.Since(start); elapsed != expected {
		t.Fatalf("%v of simulated time elapsed, expected %v", elapsed, expected)
	}
}

func newEmulatorWithRules(rules netem.Rules) *netem.Emulator {
	emulator := netem.NewEmulator()
	emulator.SetRules(rules)
	return emulator
}

func connect(t testing.TB, dial netem.DialFunc, listener net.Listener, address string) (client, server net.Conn) {
	client, err := dial(t.Context(), "tcp", address)
	requireError(t, err, nil)
	server, err = listener.Accept()
	requireError(t, err, nil)
	t.Cleanup(func() { _ = errors.Join(client.Close(), server.Close(), listener.Close()) })
	return client, server
}

// connectPipe connects two nodes in memory, inside a synctest bubble.
func connectPipe(t *testing.T, dialer, acceptor *netem.Emulator) (client, server net.Conn) {
	t.Cleanup(func() { time.Sleep(2 * netem.LingerTimeout) })
	listener := transporttest.NewListener()
	return connect(t, dialer.WrapDial(listener.Dial), acceptor.WrapListener(listener), target)
}

func connectTCP(t testing.TB, dial netem.DialFunc) (client, server net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireError(t, err, nil)
	return connect(t, dial, listener, listener.Addr().String())
}

func transferBytes(t *testing.T, writer, reader net.Conn, size int) {
	sent, received := make([]byte, size), make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	var writing sync.WaitGroup
	writing.Go(func() { _, _ = writer.Write(sent) })
	if _, err := io.ReadFull(reader, received); err != nil || !bytes.Equal(sent, received) {
		t.Errorf("%d bytes did not arrive intact: error %v", size, err)
	}
	writing.Wait()
}

func TestDelaysApplyPerDirectionAndOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := netem.Link{Send: netem.Direction{Delay: 30 * time.Millisecond}, Receive: netem.Direction{Delay: 70 * time.Millisecond}}
		rules := netem.Rules{Default: netem.Link{Send: netem.Direction{Blocked: true}}, Targets: map[string]netem.Link{target: link}}
		start := time.Now()
		// The acceptor's link rules must not apply a second time.
		client, server := connectPipe(t, newEmulatorWithRules(rules), newEmulatorWithRules(rules))
		requireElapsed(t, start, 100*time.Millisecond)
		transferBytes(t, client, server, 1<<20)
		requireElapsed(t, start, 130*time.Millisecond)
		transferBytes(t, server, client, 1<<20)
		requireElapsed(t, start, 200*time.Millisecond)
	})
}

func TestJitterVariesTheDelayWithinItsBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := connectPipe(t, newEmulatorWithRules(netem.Rules{Default: netem.Link{Send: netem.Direction{Delay: time.Second, Jitter: time.Second}}}), netem.NewEmulator())
		delays := make(map[time.Duration]bool)
		for range 20 {
			start := time.Now()
			transferBytes(t, client, server, 100_000)
			delay := time.Since(start)
			if delay < time.Second || delay > 2*time.Second {
				t.Errorf("delay %v is outside [1s, 2s]", delay)
			}
			delays[delay] = true
		}
		if len(delays) < 10 {
			t.Errorf("only %d distinct delays", len(delays))
		}
	})
}

func TestLostPacketsArriveTwoRoundTripsLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay, transferCount = 50 * time.Millisecond, 2000
		client, server := connectPipe(t, newEmulatorWithRules(netem.Rules{Default: netem.Link{Send: netem.Direction{Delay: delay, Loss: 0.1}}}), netem.NewEmulator())
		// The bounds are over six standard deviations from the means of 200 and 1,303.
		for _, test := range []struct{ size, minLateCount, maxLateCount int }{{100, 110, 290}, {14_000, 1160, 1440}} {
			lateCount := 0
			for range transferCount {
				start := time.Now()
				transferBytes(t, client, server, test.size)
				if lateness := time.Since(start) - delay; lateness%(4*delay) != 0 {
					t.Fatalf("%d bytes were %v late, expected a multiple of two round trips", test.size, lateness)
				} else if lateness > 0 {
					lateCount++
				}
			}
			if lateCount < test.minLateCount || lateCount > test.maxLateCount {
				t.Errorf("%d of %d transfers of %d bytes were late, expected %d to %d", lateCount, transferCount, test.size, test.minLateCount, test.maxLateCount)
			}
		}
	})
}

func TestBandwidthIsSharedPerNodeOrLimitedPerConnection(t *testing.T) {
	const rate = 8e6
	for name, test := range map[string]struct {
		dialer, acceptor netem.Rules
		expected         time.Duration
	}{
		"dialer uplink":     {dialer: netem.Rules{UplinkBitsPerSecond: rate}, expected: 3 * time.Second},
		"acceptor downlink": {acceptor: netem.Rules{DownlinkBitsPerSecond: rate}, expected: 3 * time.Second},
		"per connection":    {dialer: netem.Rules{Default: netem.Link{Send: netem.Direction{BitsPerSecond: rate}}}, expected: time.Second},
		"other direction":   {dialer: netem.Rules{DownlinkBitsPerSecond: rate}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				dialer, acceptor, start := newEmulatorWithRules(test.dialer), newEmulatorWithRules(test.acceptor), time.Now()
				var transfers sync.WaitGroup
				for range 3 {
					client, server := connectPipe(t, dialer, acceptor)
					transfers.Go(func() { transferBytes(t, client, server, 1e6) })
				}
				transfers.Wait()
				requireElapsed(t, start, test.expected)
			})
		})
	}
}

func TestOneWayPartitionHoldsDataAndEndOfStreamUntilHealed(t *testing.T) {
	for name, link := range map[string]netem.Link{"send": {Send: netem.Direction{Blocked: true}}, "receive": {Receive: netem.Direction{Blocked: true}}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				emulator := netem.NewEmulator()
				writer, reader := connectPipe(t, emulator, netem.NewEmulator())
				if link.Receive.Blocked {
					writer, reader = reader, writer
				}
				emulator.SetRules(netem.Rules{Default: link})
				start := time.Now()
				transferBytes(t, reader, writer, 100)
				requireElapsed(t, start, 0)
				go func() {
					_, _ = writer.Write([]byte("held"))
					_ = writer.Close()
				}()
				time.AfterFunc(10*time.Second, func() { emulator.SetRules(netem.Rules{}) })
				if data, err := io.ReadAll(reader); err != nil || string(data) != "held" {
					t.Fatalf("read %q, error %v", data, err)
				}
				requireElapsed(t, start, 10*time.Second)
			})
		})
	}
}

func TestDeadlinesAndCloseInterruptBlockedCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		emulator := netem.NewEmulator()
		client, server := connectPipe(t, emulator, netem.NewEmulator())
		emulator.SetRules(netem.Rules{Default: netem.Link{Send: netem.Direction{Blocked: true}, Receive: netem.Direction{Blocked: true}}})
		go func() { _, _ = server.Write([]byte{1}) }()
		requireError(t, client.SetDeadline(time.Now().Add(time.Second)), nil)
		time.AfterFunc(2*time.Second, func() { _ = client.Close() })
		for _, expected := range []error{os.ErrDeadlineExceeded, net.ErrClosed} {
			start, readResult := time.Now(), make(chan error)
			go func() {
				_, err := client.Read(make([]byte, 1))
				readResult <- err
			}()
			_, err := client.Write(make([]byte, netem.MaxUnsentBytes+1))
			requireError(t, err, expected)
			requireError(t, <-readResult, expected)
			requireElapsed(t, start, time.Second)
			_ = client.SetDeadline(time.Time{})
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := emulator.WrapDial(transporttest.NewListener().Dial)(ctx, "tcp", target)
		requireError(t, err, context.DeadlineExceeded)
	})
}

func TestRuleChangesKeepTCPStreamsIntactAndCounted(t *testing.T) {
	var counter netem.Counter
	emulator := netem.NewEmulator()
	client, server := connectTCP(t, emulator.WrapDial(counter.WrapDial(nil)))
	impaired := netem.Direction{Delay: time.Millisecond, Jitter: time.Millisecond, BitsPerSecond: 1e9}
	links := []netem.Link{{}, {Send: impaired, Receive: impaired}, {Send: netem.Direction{Blocked: true}}, {Receive: netem.Direction{Blocked: true}}}
	go func() {
		for random := rand.New(rand.NewPCG(1, 1)); t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			emulator.SetRules(netem.Rules{Default: links[random.IntN(len(links))]})
		}
		emulator.SetRules(netem.Rules{})
	}()
	for range 100 {
		transferBytes(t, client, server, 100_000)
		transferBytes(t, server, client, 200_000)
	}
	if counter.SentBytes() != 10e6 || counter.ReceivedBytes() != 20e6 {
		t.Errorf("counted %d bytes sent and %d received", counter.SentBytes(), counter.ReceivedBytes())
	}
}

func TestRulesSurviveJSON(t *testing.T) {
	link := netem.Link{Send: netem.Direction{Delay: 1, Jitter: 2, BitsPerSecond: 3}, Receive: netem.Direction{Blocked: true}}
	expected := netem.Rules{Default: link, Targets: map[string]netem.Link{target: {}}, UplinkBitsPerSecond: 4, DownlinkBitsPerSecond: 5}
	encoded, err := json.Marshal(expected)
	requireError(t, err, nil)
	var actual netem.Rules
	if err := json.Unmarshal(encoded, &actual); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("%s decoded as %+v, error %v", encoded, actual, err)
	}
}

func BenchmarkRoundTripWithoutRules(b *testing.B) {
	for name, dial := range map[string]netem.DialFunc{"plain": new(net.Dialer).DialContext, "wrapped": netem.NewEmulator().WrapDial(new(netem.Counter).WrapDial(nil))} {
		b.Run(name, func(b *testing.B) {
			client, server := connectTCP(b, dial)
			data := make([]byte, 18_000)
			b.ReportAllocs()
			for b.Loop() {
				for _, pair := range [][2]net.Conn{{client, server}, {server, client}} {
					_, writeError := pair[0].Write(data)
					if _, err := io.ReadFull(pair[1], data); err != nil || writeError != nil {
						b.Fatal(writeError, err)
					}
				}
			}
		})
	}
}

func TestIdleDelayedConnectionHoldsLittleHeap(t *testing.T) {
	const connectionCount, maxBytesPerConnection = 200, 8 << 10
	readHeapBytes := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // The second collection empties the buffer pools.
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	link := netem.Link{Receive: netem.Direction{Delay: time.Millisecond}}
	emulator := newEmulatorWithRules(netem.Rules{Default: link})
	initialBytes := readHeapBytes()
	for range connectionCount {
		client, server := connectTCP(t, emulator.WrapDial(nil))
		transferBytes(t, server, client, 100)
	}
	actual := (readHeapBytes() - initialBytes) / connectionCount
	t.Logf("%d bytes per connection, with both sockets and the listener", actual)
	if actual > maxBytesPerConnection {
		t.Errorf("expected at most %d bytes", maxBytesPerConnection)
	}
}

package relay_test

import (
	"context"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/relay"
	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/transporttest"
	"github.com/baltra/dasnet/light"
)

func TestHeartbeatsOvertakeSampleFrames(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		blocks := c.CertifyBlocks(1, 8)
		client := connectRawClient(t, c, 0)
		c.Hub.SetConditions(transporttest.Conditions{BitsPerSecond: 4_000_000})
		paths := slices.Repeat([]onion.Path{validPath}, lightproto.MaxCircuitCount)
		startedAt := time.Now()
		circuits := client.openCircuits(onion.HeightRange{First: 1, Last: 8}, paths...)
		c.WaitUntil("all replies have arrived", func() bool {
			if count := c.SumMetric("dasnet_relay_peers_unhealthy", c.Relays[:3]...); count != 0 {
				t.Fatalf("%d reports of unhealthy peers after %v of sample frames", count, time.Since(startedAt))
			}
			replyCount := 0
			for _, replies := range listReceived[*lightproto.Replies](client) {
				for range replies.All() {
					replyCount++
				}
			}
			return replyCount == len(circuits)*len(blocks)
		})
		client.requireState(t, lightproto.CircuitEstablished, circuits...)
		if elapsed := time.Since(startedAt); elapsed < 5*time.Second {
			t.Errorf("the sample frames took %v, expected a backlog of at least 5 s", elapsed)
		}
	})
}

func allowOneClient(c *relaytest.Cluster) {
	c.NewRelay = func(runtime *service.Runtime) (*relay.Relay, error) {
		limited, err := relay.New(runtime)
		if err == nil {
			limited.SetMaxClientCount(1)
		}
		return limited, err
	}
}

func requireRefusal(t *testing.T, client *rawClient, expectedDelay time.Duration) {
	t.Helper()
	retryDelay := waitForMessage[*lightproto.Refusal](client).RetryDelay
	hintCount := len(listReceived[*lightproto.Hints](client))
	if retryDelay != expectedDelay || hintCount != 0 {
		t.Fatalf("retryDelay %v and %d Hints, expected %v and none", retryDelay, hintCount, expectedDelay)
	}
}

func TestFullRelayRefusesWithARetryTimeAndServesTheAdmitted(t *testing.T) {
	relaytest.RunCustomTest(t, allowOneClient, func(t *testing.T, c *relaytest.Cluster) {
		admitted := c.StartLightNode(light.Config{})
		refused := connectRawClient(t, c, findEntry(c))
		requireRefusal(t, refused, 30*time.Second)

		block := c.NewBlock(1, 0)
		c.DisperseBlock(block)
		for range 10 {
			refused.sendMessages(&lightproto.Subscribe{})
			time.Sleep(100 * time.Millisecond)
		}
		if verdict := admitted.GetHeaderVerdict(block.Hash); verdict.Status != light.StatusAvailable {
			t.Errorf("the admitted node's verdict after 1 s is %+v, expected available", verdict)
		}
		rejected := c.NewMisencodedBlock(2)
		c.DisperseBlock(rejected)
		requireNoticeAndProof(t, refused, rejected)

		admitted.Close()
		refused.sendMessages(&lightproto.Subscribe{})
		waitForMessage[*lightproto.Hints](refused)
	})
}

func TestRelayWithoutAQuorumOfPeersRefusesSubscribers(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		c.StopNodes(c.Relays[c.Network.RelayQuorum()-1:]...)
		time.Sleep(answerDelay)
		requireRefusal(t, connectRawClient(t, c, 0), time.Second)
	})
}

// restartWithoutWorkers restarts a relay whose frame handlers run, but whose tasks start only when it stops.
func restartWithoutWorkers(c *relaytest.Cluster, relayIndex int) {
	c.StopNodes(c.Relays[relayIndex])
	c.StartCustomNode(c.Relays[relayIndex], func(runtime *service.Runtime) (tasks []func(context.Context) error) {
		stalled, err := c.NewRelay(runtime)
		c.RequireNoError(err)
		for _, task := range stalled.ListTasks(transporttest.NewListener()) {
			tasks = append(tasks, func(ctx context.Context) error {
				<-ctx.Done()
				return task(ctx)
			})
		}
		return tasks
	})
}

func TestFullRequestQueueAnswersOverloadedToThatPeerOnly(t *testing.T) {
	for name, hop := range map[string]struct {
		senderIndex, receiverIndex int
		kind                       transport.Kind
		layerSize                  int
	}{
		"middle": {validPath.Entry, validPath.Middle, relayproto.KindMiddleRequests, onion.MiddleLayerSize},
		"exit":   {validPath.Middle, validPath.Exit, relayproto.KindExitRequests, onion.ExitLayerSize},
	} {
		t.Run(name, func(t *testing.T) {
			runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
				c.CertifyBlock(1)
				client := connectRawClient(t, c, 0)
				restartWithoutWorkers(c, hop.receiverIndex)
				request := relayproto.Request{Heights: firstHeight, Layer: make([]byte, hop.layerSize)}
				quota := slices.Repeat([]relayproto.Request{request}, relay.MaxQueuedRequestCount/len(c.Relays))
				for batch := range slices.Chunk(quota, relayproto.MaxBatchLength) {
					payload := relayproto.EncodeRequests(batch)
					for _, senderIndex := range []int{hop.senderIndex, faultyThird[0]} {
						links.injectFrames(frame{senderIndex, hop.receiverIndex, hop.kind, payload})
					}
				}
				circuit := client.newCircuit(validPath, 0, firstHeight)
				client.sendMessages(circuit.open)
				time.Sleep(500 * time.Millisecond)
				client.requireState(t, lightproto.CircuitOverloaded, circuit)
				if count := c.SumMetric(`dasnet_dropped_total{reason="request_queue_full"}`, c.Relays...); count != 1 {
					t.Errorf("%d refused batches, expected only the one beyond its sender's quota", count)
				}
			})
		})
	}
}

func TestWritesPerSubscriberDoNotGrowWhenRepliesArriveOneByOne(t *testing.T) {
	for name, test := range map[string]struct {
		replyInterval time.Duration
		maxWriteCount int64
	}{
		"within 1 s": {25 * time.Millisecond, 1},
		"within 4 s": {100 * time.Millisecond, 4}, // One per 1.25 s, and one for the complete block.
	} {
		t.Run(name, func(t *testing.T) {
			runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
				client := connectRawClient(t, c, 0)
				circuits := client.openCircuits(firstSpan, slices.Repeat(listAllPaths(), 2)...)
				client.writeCount.Store(0)
				links.dropFrames(func(f frame) bool { return f.kind == relayproto.KindEntryReplies })
				block := c.CertifyBlock(1)
				time.Sleep(50 * time.Millisecond)
				for _, single := range links.splitReplies(links.stopDropping()...) {
					time.Sleep(test.replyInterval)
					links.injectFrames(single)
				}
				synctest.Wait()
				for _, circuit := range circuits {
					if !client.hasSamples(circuit, block) {
						t.Fatalf("circuit %d lacks its samples after the last reply", circuit.open.CircuitID)
					}
				}
				time.Sleep(answerDelay)
				if count := client.writeCount.Load(); count > test.maxWriteCount {
					t.Errorf("%d writes for %d replies, expected at most %d", count, len(circuits), test.maxWriteCount)
				}
			})
		})
	}
}

// openAllPaths spreads one circuit on every path over subscribers of relay 0, as light nodes would.
func openAllPaths(t *testing.T, c *relaytest.Cluster) {
	for paths := range slices.Chunk(listAllPaths(), onion.ClassCount) {
		connectRawClient(t, c, 0).openCircuits(firstSpan, paths...)
	}
}

func TestIsBusyOnlyWhileMostCircuitsWait(t *testing.T) {
	for name, test := range map[string]struct {
		lateExits, lateMiddles []int
		isBusy                 bool
	}{
		"a third of the exits":   {lateExits: faultyThird},
		"a third of the middles": {lateMiddles: faultyThird},
		"a third in both roles":  {lateExits: faultyThird, lateMiddles: faultyThird},
		"most exits":             {lateExits: []int{2, 3, 4, 5}, isBusy: true},
	} {
		t.Run(name, func(t *testing.T) {
			runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
				openAllPaths(t, c)
				standby := connectStandby(t, c, 0)
				lateSenders := map[transport.Kind][]int{
					relayproto.KindMiddleReplies: test.lateExits, relayproto.KindEntryReplies: test.lateMiddles,
				}
				links.dropFrames(func(f frame) bool { return slices.Contains(lateSenders[f.kind], f.senderIndex) })
				c.CertifyBlock(1)
				time.Sleep(2 * time.Second)
				if isBusy := standby.pollStatus().IsBusy; isBusy != test.isBusy {
					t.Errorf("IsBusy is %t while the replies are late, expected %t", isBusy, test.isBusy)
				}
				links.injectFrames(links.stopDropping()...)
				time.Sleep(4 * time.Second)
				if standby.pollStatus().IsBusy {
					t.Error("IsBusy is set 4 s after the last reply")
				}
			})
		})
	}
}

func TestCongestionOutlastsABacklogAndDelaysDownReports(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		openAllPaths(t, c)
		client := connectRawClient(t, c, 0)
		links.dropFrames(func(f frame) bool { return f.kind == relayproto.KindMiddleReplies })
		c.CertifyBlock(1)
		time.Sleep(6 * time.Second)
		links.injectFrames(links.stopDropping()...)
		links.dropFrames(func(f frame) bool { return f.kind == relayproto.KindHeartbeat && f.senderIndex == 1 })
		time.Sleep(4 * time.Second)
		requireDownRelays(t, client)
		time.Sleep(4 * time.Second)
		requireDownRelays(t, client, 1)
		if !client.pollStatus().IsBusy {
			t.Error("IsBusy is not set 8 s after a backlog of 6 s")
		}
		time.Sleep(4 * time.Second)
		if client.pollStatus().IsBusy {
			t.Error("IsBusy is set 12 s after a backlog of 6 s")
		}
	})
}

func TestUncertifiedAnnouncementsHaveAQuotaAndCertifiedOnesDoNot(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		const headerCount, quota = 20, 8
		subscriber := connectRawClient(t, c, 0)
		for index := range uint64(headerCount) {
			publishRecord(c, 0, c.NewBlock(2+index, 0), nil)
		}
		synctest.Wait()
		certified := c.CertifyBlock(1)
		time.Sleep(2 * answerDelay)
		announcements := listReceived[*lightproto.Announcement](subscriber)
		if len(announcements) != 1+quota || announcements[0].Header != certified.Header {
			t.Fatalf("%d announcements, expected the certified header and then %d others", len(announcements), quota)
		}
		c.RequireNoError(announcements[0].Certificate.VerifyJoint(c.Network, certified.Hash))

		standby := connectStandby(t, c, 0)
		standby.exchangeMessages(&lightproto.GetHeaders{Heights: firstSpan})
		if count := len(listReceived[*lightproto.Announcement](standby)); count != 1+headerCount {
			t.Errorf("GetHeaders returned %d announcements, expected all %d", count, 1+headerCount)
		}
	})
}

func TestOneSubscriberCannotMakeItsEntryBusy(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		openAllPaths(t, c)
		client := connectRawClient(t, c, 0)
		client.openCircuits(firstSpan, slices.Repeat([]onion.Path{validPath}, 100)...)
		links.dropFrames(isReplyOnValidPath)
		c.CertifyBlock(1)
		time.Sleep(answerDelay)
		if client.pollStatus().IsBusy {
			t.Error("IsBusy is set although only one path is late")
		}
	})
}

func TestEmptyFramesOfAnExitCauseNoDummies(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		connectRawClient(t, c, 0).openCircuits(firstSpan, slices.Repeat([]onion.Path{validPath}, 100)...)
		empty := relayproto.Replies{Height: 1, LastBatchID: math.MaxUint64, ReplySize: 2000}
		payload := slices.Concat(empty.Encode()...)
		for range 50 {
			links.injectFrames(frame{validPath.Exit, validPath.Middle, relayproto.KindMiddleReplies, payload})
		}
		time.Sleep(answerDelay)
		forwardedSize := 0
		for _, f := range links.listSent(relayproto.KindEntryReplies) {
			forwardedSize += len(f.payload)
		}
		if forwardedSize != 0 {
			t.Errorf("the middle forwarded %d bytes for %d bytes without a reply", forwardedSize, 50*len(payload))
		}
	})
}

func TestInvalidRequestsDoNotSuppressTheRepliesOfTheirBatch(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		archived := c.CertifyBlock(1)
		client := connectRawClient(t, c, 0)
		for range 10 {
			client.sendMessages(client.newCircuit(validPath, onion.ClassCount, firstSpan).open)
		}
		valid := client.openCircuits(firstSpan, validPath)
		client.waitForSamples(archived, valid...)
		client.waitForSamples(c.CertifyBlock(2), valid...)
	})
}

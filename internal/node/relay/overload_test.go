package relay_test

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/relay"
	hops "github.com/baltra/dasnet/internal/node/relay/circuit"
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
			return client.hasSamples(circuits[len(circuits)-1], blocks[0])
		})
		for _, block := range blocks {
			client.waitForSamples(block, circuits...)
		}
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
		synctest.Wait()
		refused.sendMessages(&lightproto.Subscribe{})
		waitForMessage[*lightproto.Hints](refused)
	})
}

func TestFullRelayReservesACancelledSubscription(t *testing.T) {
	relaytest.RunCustomTest(t, allowOneClient, func(t *testing.T, c *relaytest.Cluster) {
		admitted := connectRawClient(t, c, 0)
		waitForMessage[*lightproto.Hints](admitted)
		admitted.sendMessages(&lightproto.Subscribe{IsCancelled: true})
		time.Sleep(5 * time.Second)
		refused := connectRawClient(t, c, 0)
		if reason := waitForMessage[*lightproto.Refusal](refused).Reason; reason != lightproto.RefusalFull {
			t.Errorf("reason %d, expected RefusalFull", reason)
		}
		admitted.sendMessages(&lightproto.Subscribe{})
		c.WaitUntil("the node has returned", func() bool { return c.SumMetric("dasnet_relay_clients", c.Relays[0]) == 1 })

		admitted.sendMessages(&lightproto.Subscribe{IsCancelled: true})
		time.Sleep(11 * time.Second)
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
				quota := slices.Repeat([]relayproto.Request{request}, hops.MaxQueuedRequestCount/len(c.Relays))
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

func TestSubscriberGetsOneWriteWhenRepliesArriveOneByOne(t *testing.T) {
	for _, replyInterval := range []time.Duration{25 * time.Millisecond, 100 * time.Millisecond} {
		t.Run(replyInterval.String(), func(t *testing.T) {
			runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
				client := connectRawClient(t, c, 0)
				circuits := client.openCircuits(firstSpan, slices.Repeat(listAllPaths(), 2)...)
				client.writeCount.Store(0)
				links.dropFrames(func(f frame) bool { return f.kind == relayproto.KindEntryReplies })
				block := c.CertifyBlock(1)
				time.Sleep(50 * time.Millisecond)
				singles := links.splitReplies(links.stopDropping()...)
				for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(len(singles)) {
					time.Sleep(replyInterval)
					links.injectFrames(singles[index])
				}
				synctest.Wait()
				for _, circuit := range circuits {
					if !client.hasSamples(circuit, block) {
						t.Fatalf("circuit %d lacks its samples after the last reply", circuit.open.CircuitID)
					}
				}
				time.Sleep(answerDelay)
				if count := client.writeCount.Load(); count != 1 {
					t.Errorf("%d writes for %d replies, expected 1", count, len(circuits))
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

func TestRepeatedEmptyFramesOfAnExitCauseOneDummyPerCircuit(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		circuits := connectRawClient(t, c, 0).openCircuits(firstSpan, slices.Repeat([]onion.Path{validPath}, 100)...)
		block := c.NewBlock(1, 0)
		publishRecord(c, validPath.Middle, block, nil)
		empty := relayproto.Replies{
			HeaderHash: block.Hash, Height: 1, LastBatchID: math.MaxUint64, ReplySize: onion.GetExitReplySize(block.Square.Geometry()),
		}
		unknown := empty
		unknown.HeaderHash[0] ^= 1
		for _, replies := range slices.Repeat([]relayproto.Replies{empty, unknown}, 50) {
			links.injectFrames(frame{validPath.Exit, validPath.Middle, relayproto.KindMiddleReplies, slices.Concat(replies.Encode()...)})
		}
		time.Sleep(answerDelay)
		if count := len(links.splitReplies(links.listSent(relayproto.KindEntryReplies)...)); count != len(circuits) {
			t.Errorf("the middle forwarded %d dummies, expected %d", count, len(circuits))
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

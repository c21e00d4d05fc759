package producer_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/clustertest"
	"github.com/baltra/dasnet/internal/node/producer"
	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/protocol/epoch/epochtest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/term"
	"github.com/baltra/dasnet/internal/server/transition"
	"github.com/baltra/dasnet/internal/transport"
)

const testLeadHeights = 6

// epochFixture runs real producers on a chain of epochs. Every receipt is checked against the earlier ones of its key.
type epochFixture struct {
	*clustertest.Cluster
	t        *testing.T
	receipts sync.Map // from a key to its blocklog.ID
}

// runEpochTest starts test after the keys "block" and "blob" have got the heights 1 and 2.
func runEpochTest(t *testing.T, test func(*testing.T, *epochFixture)) {
	clustertest.RunTest(t, 6, 6, func(parameters *roster.Parameters) { parameters.Retention = time.Hour }, func(t *testing.T, c *clustertest.Cluster) {
		c.StartProducer = func(host *service.Host) (transition.StartFunc, []service.Task, error) {
			return producer.New(host, producer.Options{})
		}
		c.Start(c.Chain.Root().ListMembers()...)
		f := &epochFixture{Cluster: c, t: t}
		f.requireOldReceipts(c.Chain.Root().Producers[0])
		test(t, f)
	})
}

// post sends key as the body too. A key that starts with "blob" is that of a blob.
func (f *epochFixture) post(member roster.Member, key string) (receipt blocklog.ID, recorder *httptest.ResponseRecorder) {
	path := "/v1/blocks"
	if strings.HasPrefix(key, "blob") {
		path = "/v1/blobs/rollup"
	}
	request := newRequest(http.MethodPost, path, strings.NewReader(key))
	request.Header.Set("Idempotency-Key", key)
	recorder = httptest.NewRecorder()
	f.GetProcess(member).Host.HTTPServer().ServeHTTP(recorder, request)
	if recorder.Code != http.StatusOK || json.Unmarshal(recorder.Body.Bytes(), &receipt) != nil {
		return blocklog.ID{}, recorder
	}
	if first, _ := f.receipts.LoadOrStore(key, receipt); first != receipt {
		f.t.Errorf("key %q has the receipts %v and %v", key, first, receipt)
	}
	return receipt, recorder
}

func (f *epochFixture) requireHeight(member roster.Member, key string, expected uint64) {
	f.t.Helper()
	if receipt, recorder := f.post(member, key); receipt.Height != expected {
		f.t.Fatalf("key %q: reply is %d %s, expected height %d", key, recorder.Code, recorder.Body, expected)
	}
}

func (f *epochFixture) requireOldReceipts(member roster.Member) {
	f.t.Helper()
	f.requireHeight(member, "block", 1)
	f.requireHeight(member, "blob", 2)
}

func (f *epochFixture) waitUntilActive(member roster.Member) {
	f.t.Helper()
	f.WaitUntil("the producer is active", func() bool { return f.Get(member, "/activez").Code == http.StatusOK })
}

func (f *epochFixture) changeRoles(roles ...roster.Role) *roster.Network {
	return f.Change(epochtest.Edit{Replace: f.Chain.Latest().ListNodes(roles...), LeadHeights: testLeadHeights})
}

func TestProducerCrossesEpochsUnderLoadWithoutAGapOrARefusal(t *testing.T) {
	for _, prefix := range []string{"block", "blob"} {
		t.Run(prefix, func(t *testing.T) {
			runEpochTest(t, func(t *testing.T, f *epochFixture) {
				member, height := f.Chain.Root().Producers[0], uint64(2)
				for range 2 {
					for next := f.changeRoles(roster.RoleStorage, roster.RoleRelay); height < next.FirstHeight+2; time.Sleep(time.Second) {
						height++
						start := time.Now()
						if f.requireHeight(member, fmt.Sprint(prefix, height), height); time.Since(start) > time.Second {
							t.Errorf("the receipt of height %d took %s, and the epoch starts at %d", height, time.Since(start), next.FirstHeight)
						}
					}
				}
				f.requireOldReceipts(member)
				f.Erase(member)
				f.Start(member)
				f.waitUntilActive(member)
				f.requireOldReceipts(member)
				f.requireHeight(member, "last", height+1)
			})
		})
	}
}

func TestBurstAcrossTheBoundaryGivesEachKeyOneHeight(t *testing.T) {
	runEpochTest(t, func(t *testing.T, f *epochFixture) {
		member, next := f.Chain.Root().Producers[0], f.changeRoles(roster.RoleRelay)
		var submissions sync.WaitGroup
		var heights sync.Map
		for index := range 3 * testLeadHeights {
			submissions.Go(func() {
				receipt, recorder := f.post(member, fmt.Sprint(index))
				if _, isUsed := heights.LoadOrStore(receipt.Height, true); isUsed || receipt.Height == 0 {
					t.Errorf("reply %d is %d %s, expected a height of its own", index, recorder.Code, recorder.Body)
				}
			})
		}
		submissions.Wait()
		if receipt, _ := f.post(member, "last"); receipt.Height <= next.FirstHeight {
			t.Errorf("the last height is %d, expected one above %d", receipt.Height, next.FirstHeight)
		}
	})
}

func TestProducerWithANewKeyInheritsTheKeysAtTheBoundary(t *testing.T) {
	runEpochTest(t, func(t *testing.T, f *epochFixture) {
		outgoing, next := f.Chain.Root().Producers[0], f.changeRoles(roster.RoleProducer, roster.RoleStorage)
		incoming := next.Producers[0]
		for height := uint64(3); height < next.FirstHeight; height++ {
			time.Sleep(4 * time.Second)
			if _, recorder := f.post(incoming, "early"); !strings.Contains(recorder.Body.String(), "standby") {
				t.Fatalf("before its epoch the producer answers %d %s", recorder.Code, recorder.Body)
			}
			f.requireHeight(outgoing, fmt.Sprint(height), height)
		}
		if _, recorder := f.post(outgoing, "new"); !strings.Contains(recorder.Body.String(), "standby") {
			t.Fatalf("after its epoch the producer answers %d %s", recorder.Code, recorder.Body)
		}
		start := time.Now()
		f.waitUntilActive(incoming)
		if f.requireHeight(incoming, "new", next.FirstHeight); time.Since(start) > time.Second {
			t.Errorf("the first receipt of the epoch took %s", time.Since(start))
		}
		f.requireOldReceipts(incoming)
		f.requireHeight(incoming, fmt.Sprint(next.FirstHeight-1), next.FirstHeight-1)
	})
}

func TestEpochStartsAtItsFirstHeightWhenHeightsStandStill(t *testing.T) {
	for name, isStopped := range map[string]bool{"IdleProducer": false, "StoppedProducer": true} {
		t.Run(name, func(t *testing.T) {
			runEpochTest(t, func(t *testing.T, f *epochFixture) {
				outgoing := f.Chain.Root().Producers[0]
				if isStopped {
					f.Stop(outgoing)
				}
				next := f.changeRoles(roster.RoleProducer)
				f.waitUntilActive(next.Producers[0])
				f.requireOldReceipts(next.Producers[0])

				// The next epoch has no certificate yet, so only the seal stops the previous one.
				f.Stop(f.Chain.Root().Storage...)
				f.Start(f.Chain.Root().ListMembers()...)
				f.WaitUntilReady(f.Chain.Root())
				if receipt, recorder := f.post(outgoing, "new"); receipt.Height != 0 {
					t.Errorf("the producer of a sealed epoch answers %s", recorder.Body)
				}
				f.requireHeight(next.Producers[0], "new", next.FirstHeight)
			})
		})
	}
}

func TestLowerBlockSizeAppliesFromTheBoundary(t *testing.T) {
	runEpochTest(t, func(t *testing.T, f *epochFixture) {
		member := f.Chain.Root().Producers[0]
		next := f.Change(epochtest.Edit{LeadHeights: testLeadHeights, EditParameters: func(parameters *roster.Parameters) { parameters.MaxBlockSize = 1000 }})
		f.requireHeight(member, strings.Repeat("x", 200), 3)
		time.Sleep(30 * time.Second)
		recorder := httptest.NewRecorder()
		if f.GetProcess(member).Host.HTTPServer().ServeHTTP(recorder, newSubmission(strings.Repeat("x", 1001))); recorder.Code != http.StatusRequestEntityTooLarge {
			t.Errorf("reply is %d %s, expected 413", recorder.Code, recorder.Body)
		}
		f.requireHeight(member, "small", next.FirstHeight)
	})
}

func TestLostEpochDelaysItsSuccessorByAMinute(t *testing.T) {
	runEpochTest(t, func(_ *testing.T, f *epochFixture) {
		next := f.changeRoles(roster.RoleProducer, roster.RoleStorage, roster.RoleRelay)
		f.WaitUntilReady(next)
		f.Stop(f.Chain.Root().ListMembers()...)
		time.Sleep(100 * time.Second)
		f.requireHeight(next.Producers[0], "new", next.FirstHeight)
	})
}

// The outage lasts until the successor tries to seal, so the block either completes in its epoch or moves to the next.
func TestBlockThatIsPendingAtASealGetsOneReceipt(t *testing.T) {
	for _, key := range []string{"pending", "blob pending"} {
		for _, outage := range []time.Duration{8 * time.Second, 15 * time.Second, 25 * time.Second} {
			t.Run(fmt.Sprint(key, "/", outage), func(t *testing.T) {
				runEpochTest(t, func(t *testing.T, f *epochFixture) {
					root, next := f.Chain.Root(), f.changeRoles(roster.RoleProducer, roster.RoleStorage)
					f.WaitUntilReady(next)
					f.Stop(root.Storage[:3]...)
					var submission sync.WaitGroup
					submission.Go(func() { f.post(root.Producers[0], key) })
					time.Sleep(outage)
					f.Start(root.Storage...)
					f.waitUntilActive(next.Producers[0])
					receipt, recorder := f.post(next.Producers[0], key)
					if submission.Wait(); receipt.Height != 3 && receipt.Height != next.FirstHeight {
						t.Fatalf("reply is %d %s, expected height 3 or %d", recorder.Code, recorder.Body, next.FirstHeight)
					}
					time.Sleep(30 * time.Second)
					if status := f.Get(next.Producers[0], "http://127.0.0.1/v1/blocks/3"); strings.Contains(status.Body.String(), `"certified":true`) != (receipt.Height == 3) {
						t.Errorf("the key has height %d, and height 3 has the status %s", receipt.Height, status.Body)
					}
				})
			})
		}
	}
}

func TestOnlyASuccessorSealsAnEpochAndTheSealOutlastsARestart(t *testing.T) {
	clustertest.RunTest(t, 6, 6, nil, func(t *testing.T, c *clustertest.Cluster) {
		root := c.Chain.Root()
		c.Start(root.ListMembers()...)
		c.WaitUntilReady(root)
		next := c.Change(epochtest.Edit{Replace: root.ListNodes(roster.RoleProducer), LeadHeights: testLeadHeights})
		reader := transport.NewReader(root, c.Dial)
		defer reader.Close()
		sealEpoch := func(signer roster.Member) (term.Outcome, error) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			return term.Sealer{Key: c.GetKey(signer), Ended: root, EndHeight: next.FirstHeight, Requester: reader}.Seal(ctx)
		}
		for _, signer := range []roster.Member{root.Producers[0], next.Storage[0]} {
			if _, err := sealEpoch(signer); err == nil {
				t.Errorf("the key of a %s that is no successor has sealed the epoch", signer.Role)
			}
		}
		certified := c.CertifyBlocks(1, 1)[0]
		if outcome, err := sealEpoch(next.Producers[0]); err != nil || len(outcome.Headers) != 1 || outcome.Headers[0].Header != certified.Header {
			t.Fatalf("the seal reports %d headers and error %v, expected that of height 1", len(outcome.Headers), err)
		}
		c.Erase(root.Storage[:2]...)
		c.Stop(root.ListMembers()...)
		c.Start(root.ListMembers()...)
		c.WaitUntilReady(root)
		if c.TryToCertify(c.NewBlock(root, 2), 10*time.Second) {
			t.Error("a sealed epoch has certified a block")
		}
		c.RequireNoError(c.ReadBlock(certified))
	})
}

func TestRetiredEpochWithoutAQuorumDelaysALaterOneBriefly(t *testing.T) {
	for name, test := range map[string]struct {
		replaced []roster.Role
		maxDelay time.Duration
	}{"SameProducer": {[]roster.Role{roster.RoleRelay}, time.Second}, "NewProducer": {[]roster.Role{roster.RoleProducer}, 4 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			runEpochTest(t, func(t *testing.T, f *epochFixture) {
				root, second := f.Chain.Root(), f.changeRoles(roster.RoleStorage, roster.RoleRelay)
				time.Sleep(30 * time.Second)
				f.requireHeight(second.Producers[0], "second", second.FirstHeight)
				f.Stop(root.Storage[:3]...)
				third := f.changeRoles(test.replaced...)
				for height := second.FirstHeight + 1; height < third.FirstHeight; height++ {
					time.Sleep(2 * time.Second)
					f.requireHeight(second.Producers[0], fmt.Sprint(height), height)
				}
				start := time.Now()
				f.waitUntilActive(third.Producers[0])
				if f.requireHeight(third.Producers[0], "third", third.FirstHeight); time.Since(start) > test.maxDelay {
					t.Errorf("the first receipt of the third epoch took %s, expected at most %s", time.Since(start), test.maxDelay)
				}
				f.requireHeight(third.Producers[0], "block", 1)
			})
		})
	}
}

func TestActiveProducerStaysActiveInTheNextEpoch(t *testing.T) {
	runEpochTest(t, func(t *testing.T, f *epochFixture) {
		second := f.Change(epochtest.Edit{Add: []roster.Role{roster.RoleProducer}, LeadHeights: testLeadHeights})
		first, added := second.Producers[0], second.Producers[1]
		time.Sleep(30 * time.Second)
		f.requireHeight(first, "second", second.FirstHeight)
		f.Stop(first)
		f.waitUntilActive(added)
		f.requireOldReceipts(added)
		f.Start(first)
		time.Sleep(10 * time.Second)

		third := f.changeRoles(roster.RoleRelay)
		for height := second.FirstHeight + 1; height <= third.FirstHeight+1; height++ {
			time.Sleep(2 * time.Second)
			f.requireHeight(added, fmt.Sprint(height), height)
		}
		if reply := f.Get(first, "/activez").Body.String(); !strings.Contains(reply, `"state":"standby","epoch":3`) {
			t.Errorf("the producer with the lower index reports %s, expected a standby of epoch 3", reply)
		}
	})
}

// A producer that the previous epoch does not list gets no notice from that epoch's members.
func TestAddedStandbyTakesOverWithinTenSeconds(t *testing.T) {
	runEpochTest(t, func(t *testing.T, f *epochFixture) {
		next := f.Change(epochtest.Edit{Add: []roster.Role{roster.RoleProducer}, LeadHeights: testLeadHeights})
		time.Sleep(30 * time.Second)
		f.requireHeight(next.Producers[0], "second", next.FirstHeight)
		time.Sleep(5 * time.Second)
		f.Stop(next.Producers[0])
		f.requireTimelyReceipt(next.Producers[1], next.FirstHeight+1)
	})
}

func TestAddedProducerRestartsQuicklyWithoutTheServersOfThePreviousEpoch(t *testing.T) {
	runEpochTest(t, func(t *testing.T, f *epochFixture) {
		next := f.changeRoles(roster.RoleProducer, roster.RoleStorage, roster.RoleRelay)
		f.waitUntilActive(next.Producers[0])
		f.requireHeight(next.Producers[0], "second", next.FirstHeight)
		time.Sleep(5 * time.Second)
		f.Stop(append(f.Chain.Root().ListMembers(), next.Producers[0])...)
		f.Start(next.Producers[0])
		f.requireTimelyReceipt(next.Producers[0], next.FirstHeight+1)
	})
}

func (f *epochFixture) requireTimelyReceipt(member roster.Member, expectedHeight uint64) {
	f.t.Helper()
	const takeoverTimeout = 10 * time.Second
	start := time.Now()
	f.waitUntilActive(member)
	if f.requireHeight(member, "after the failure", expectedHeight); time.Since(start) > takeoverTimeout {
		f.t.Errorf("the first receipt took %v, expected at most %v", time.Since(start), takeoverTimeout)
	}
}

func TestLeavingProducerSendsTheReceiptOfABlobAtItsLastHeight(t *testing.T) {
	runEpochTest(t, func(t *testing.T, f *epochFixture) {
		outgoing, next := f.Chain.Root().Producers[0], f.changeRoles(roster.RoleProducer)
		for height := uint64(3); height < next.FirstHeight; height++ {
			time.Sleep(2 * time.Second)
			f.requireHeight(outgoing, fmt.Sprint("blob ", height), height)
		}
		f.waitUntilActive(next.Producers[0])
		f.requireHeight(next.Producers[0], fmt.Sprint("blob ", next.FirstHeight-1), next.FirstHeight-1)
	})
}

package producer_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/node/producer"
	"github.com/baltra/dasnet/internal/node/producer/packer"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/blob"
	"github.com/baltra/dasnet/internal/protocol/epoch/epochtest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/server/service/servicetest"
)

const (
	blobInterval = 2 * time.Second
	// fullBlockLength is what setBlobLimits admits per interval.
	fullBlockLength = 64 << 10
)

func setBlobLimits(network *roster.Network) {
	network.MinBlockInterval, network.BurstBlockCount = blobInterval, 3
	network.MaxBlockSize, network.MaxBytesPerSecond, network.BurstSize = 4*fullBlockLength, fullBlockLength/2, 4*fullBlockLength
}

func runBlobTest(t *testing.T, test func(*testing.T, *fixture)) {
	runCustomTest(t, setup{configure: setBlobLimits, options: defaultOptions}, test)
}

// newBlobRequest takes an empty key for none.
func newBlobRequest(namespace, data, key string) *http.Request {
	return newKeyedRequest("/v1/blobs/"+namespace, data, key)
}

func (r reply) getReceipt() (receipt packer.Receipt) {
	_ = json.Unmarshal(r.recorder.Body.Bytes(), &receipt)
	return receipt
}

func (f *fixture) submitBlob(namespace, data, key string, expectedStatus int) packer.Receipt {
	f.t.Helper()
	return f.sendRequest(newBlobRequest(namespace, data, key), expectedStatus).getReceipt()
}

// startBlob returns once the blob is queued. The result waits for its receipt.
func (f *fixture) startBlob(namespace, data, key string, expectedStatus int) func() packer.Receipt {
	var receipt packer.Receipt
	var submission sync.WaitGroup
	submission.Go(func() { receipt = f.submitBlob(namespace, data, key, expectedStatus) })
	synctest.Wait()
	return func() packer.Receipt {
		submission.Wait()
		return receipt
	}
}

// readBlobs returns the verified blobs of namespace at height, or none if the height is unused.
func (f *fixture) readBlobs(height uint64, namespace string) []client.Blob {
	f.t.Helper()
	recorder := httptest.NewRecorder()
	f.runtime.Mux.ServeHTTP(recorder, newRequest(http.MethodGet, fmt.Sprintf("/v1/blocks/%d/blobs/%s", height, namespace), nil))
	if recorder.Code == http.StatusNotFound || strings.Contains(recorder.Body.String(), "is not certified") {
		return nil
	}
	var list client.BlobList
	f.RequireNoError(json.Unmarshal(recorder.Body.Bytes(), &list))
	if _, err := client.VerifyBlobs(f.Network, list); err != nil {
		f.t.Fatalf("reply %d %.300s: %v", recorder.Code, recorder.Body, err)
	}
	return list.Blobs
}

// requireNamespace checks all blobs of namespace up to lastHeight.
func (f *fixture) requireNamespace(namespace string, lastHeight uint64, expected ...string) {
	f.t.Helper()
	var actual []string
	for height := uint64(1); height <= lastHeight; height++ {
		for _, stored := range f.readBlobs(height, namespace) {
			actual = append(actual, string(stored.Data))
		}
	}
	if !slices.Equal(actual, expected) {
		f.t.Errorf("namespace %s has the blobs %.12q, expected %.12q", namespace, actual, expected)
	}
}

func (f *fixture) requireReceipt(actual, expected packer.Receipt) {
	f.t.Helper()
	if actual != expected || actual.Height == 0 {
		f.t.Errorf("receipt is %+v, expected %+v", actual, expected)
	}
}

func (f *fixture) requireNoQueuedBytes() {
	f.t.Helper()
	if queuedBytes := servicetest.ReadMetric(f.t, f.runtime, "dasnet_producer_queued_blob_bytes", ""); queuedBytes != 0 {
		f.t.Errorf("%v bytes of blobs remain in memory", queuedBytes)
	}
}

func TestLoneBlobWaitsNoLongerThanABlock(t *testing.T) {
	runBlobTest(t, func(t *testing.T, f *fixture) {
		start := time.Now()
		f.submitWithKey("raw", "key", http.StatusOK, 1)
		rawDuration, maxLength := time.Since(start), blob.GetMaxLength("a", f.Network.MaxBlockSize)
		for index, length := range []int{1, 1000, fullBlockLength, maxLength} {
			time.Sleep(4 * blobInterval)
			data, start := retrievaltest.GenerateData(1, length), time.Now()
			receipt := f.sendRequest(newRequest(http.MethodPost, "/v1/blobs/a", iotest.HalfReader(bytes.NewReader(data))), http.StatusOK).getReceipt()
			if time.Since(start) > rawDuration || receipt.Height != uint64(index+2) {
				t.Errorf("%d bytes got height %d after %s, expected %d within %s", length, receipt.Height, time.Since(start), index+2, rawDuration)
			}
			if blobs := f.readBlobs(receipt.Height, "a"); len(blobs) != 1 || !bytes.Equal(blobs[0].Data, data) || blobs[0].Offset != receipt.Offset || receipt.Length != length {
				t.Errorf("the blob of %d bytes with receipt %+v does not read back", length, receipt)
			}
		}
		f.requireNoQueuedBytes()
		f.requireIdle()
	})
}

func TestBlobsWithinAnIntervalShareABlockAndKeepTheirOrder(t *testing.T) {
	runBlobTest(t, func(t *testing.T, f *fixture) {
		start := time.Now()
		f.submitBlob("b", "first", "", http.StatusOK)
		expected, waits := map[string][]string{"b": {"first"}}, []func() packer.Receipt{}
		for index := range 60 {
			namespace, data := []string{"c", "b", "a"}[index%3], strings.Repeat(fmt.Sprint(index/6), 70-index/6)
			expected[namespace], waits = append(expected[namespace], data), append(waits, f.startBlob(namespace, data, "", http.StatusOK))
		}
		for _, wait := range waits {
			if receipt := wait(); receipt.Height != 2 || time.Since(start) < blobInterval || time.Since(start) > blobInterval+time.Second {
				t.Fatalf("a blob got height %d after %s, expected 2 after the interval", receipt.Height, time.Since(start))
			}
		}
		for namespace, blobs := range expected {
			f.requireNamespace(namespace, 2, blobs...)
		}
	})
}

func TestOnlyFullBlocksSpendTheBurst(t *testing.T) {
	runBlobTest(t, func(t *testing.T, f *fixture) {
		start := time.Now()
		for range 3 {
			f.submitBlob("a", strings.Repeat("x", fullBlockLength), "", http.StatusOK)
		}
		if time.Since(start) >= blobInterval {
			t.Errorf("three full blocks took %s, expected no wait", time.Since(start))
		}
		time.Sleep(4 * blobInterval)
		start = time.Now()
		for range 3 {
			f.submitBlob("a", "small", "", http.StatusOK)
		}
		if time.Since(start) < 2*blobInterval {
			t.Errorf("three small blocks took %s, expected two intervals", time.Since(start))
		}
	})
}

func TestBurstRefillsUnderContinuousSmallBlobs(t *testing.T) {
	runCustomTest(t, setup{options: defaultOptions, configure: func(network *roster.Network) {
		setBlobLimits(network)
		network.BurstBlockCount, network.BurstSize = 6, 6*fullBlockLength
	}}, func(t *testing.T, f *fixture) {
		for round := range 2 {
			start := time.Now()
			for range 4 {
				f.submitBlob("a", strings.Repeat("x", fullBlockLength), "", http.StatusOK)
			}
			if time.Since(start) > 0 {
				t.Errorf("burst %d took %s, expected no wait", round, time.Since(start))
			}
			for index := range 12 {
				start := time.Now()
				if f.submitBlob("a", "small", "", http.StatusOK); time.Since(start) > blobInterval*3/2 || index == 11 && time.Since(start) > blobInterval {
					t.Errorf("small blob %d waited %s, expected at most 1.5 intervals, and 1 after the refill", index, time.Since(start))
				}
			}
		}
	})
}

func TestRawBlocksAndBlobsTakeTurnsInABacklog(t *testing.T) {
	runBlobTest(t, func(t *testing.T, f *fixture) {
		var rawBlocks sync.WaitGroup
		defer rawBlocks.Wait()
		for index := range 9 {
			rawBlocks.Go(func() { f.sendRequest(newKeyedSubmission("raw", fmt.Sprint(index)), http.StatusOK) })
			synctest.Wait()
		}
		for _, expected := range []uint64{5, 7, 9} {
			if height := f.submitBlob("a", strings.Repeat("x", fullBlockLength), "", http.StatusOK).Height; height != expected {
				t.Errorf("a blob has height %d, expected %d", height, expected)
			}
		}
	})
}

func TestMoreBlobsThanAnIndexHoldsSpanBlocks(t *testing.T) {
	runCustomTest(t, setup{options: defaultOptions}, func(t *testing.T, f *fixture) {
		var submissions sync.WaitGroup
		for index := range blob.MaxCount + 500 {
			submissions.Go(func() {
				f.submitBlob(fmt.Sprint("rollup-", index%2), fmt.Sprint(index), fmt.Sprint(index), http.StatusOK)
			})
		}
		submissions.Wait()
		lastHeight, seen := f.submitBlob("last", "last", "", http.StatusOK).Height, map[string]int{}
		for height := range lastHeight {
			for _, stored := range slices.Concat(f.readBlobs(height+1, "rollup-0"), f.readBlobs(height+1, "rollup-1")) {
				seen[string(stored.Data)]++
			}
		}
		if len(seen) != blob.MaxCount+500 || lastHeight > 5 {
			t.Errorf("%d distinct blobs are in %d blocks, expected %d in at most 5", len(seen), lastHeight, blob.MaxCount+500)
		}
	})
}

func TestBacklogDelaysOtherTenantsByAtMostOneBlockAndDrainsInOrder(t *testing.T) {
	for _, length := range []int{fullBlockLength / 10, fullBlockLength * 5 / 8, 4*fullBlockLength - 100} {
		t.Run(fmt.Sprint(length), func(t *testing.T) {
			runBlobTest(t, func(t *testing.T, f *fixture) {
				var backlog []string
				var waits []func() packer.Receipt
				start := time.Now()
				for index := range 24 * fullBlockLength / length { // The rate limit needs more than the certify timeout for it.
					backlog = append(backlog, string(retrievaltest.GenerateData(byte(index), length)))
					waits = append(waits, f.startBlob("backlog", backlog[index], "", http.StatusOK))
				}
				for range 4 {
					time.Sleep(1700 * time.Millisecond)
					lastHeight := uint64(servicetest.ReadMetric(t, f.runtime, "dasnet_producer_certified_height", ""))
					first, second := f.startBlob("small", "first", "", http.StatusOK), f.startBlob("small", strings.Repeat("x", 5000), "", http.StatusOK)
					if height := max(first().Height, second().Height); height > lastHeight+2 {
						t.Errorf("blobs that arrived at height %d have height %d", lastHeight, height)
					}
				}
				lastHeight := waits[len(waits)-1]().Height
				if limit := 24 * blobInterval; time.Since(start) > limit {
					t.Errorf("the backlog took %s, expected at most the %s of the sustained rate", time.Since(start), limit)
				}
				f.requireNamespace("backlog", lastHeight, backlog...)
				f.requireNoQueuedBytes()
			})
		})
	}
}

func TestBacklogLeavesMemoryToOtherTenants(t *testing.T) {
	runCustomTest(t, setup{configure: setBlobLimits, options: producer.Options{CertifyTimeout: time.Minute, MaxPendingBytes: 8 * fullBlockLength}}, func(_ *testing.T, f *fixture) {
		f.submitBlob("a", "first", "", http.StatusOK)
		stalledBody, stalledWriter := io.Pipe()
		stalled := newRequest(http.MethodPost, "/v1/blobs/backlog", stalledBody)
		stalled.ContentLength = 3 * fullBlockLength
		go f.sendRequest(stalled, http.StatusBadRequest)
		synctest.Wait()
		f.requireErrorText(f.sendRequest(newBlobRequest("backlog", strings.Repeat("x", 2*fullBlockLength), ""), http.StatusServiceUnavailable), "backlog is full")
		f.submitBlob("other", strings.Repeat("x", 3*fullBlockLength), "", http.StatusOK)
		_ = stalledWriter.CloseWithError(io.ErrUnexpectedEOF)
		synctest.Wait()
		f.requireNoQueuedBytes()
	})
}

func TestBadBlobConsumesNoHeight(t *testing.T) {
	runBlobTest(t, func(_ *testing.T, f *fixture) {
		oversized := strings.Repeat("x", blob.GetMaxLength("a", f.Network.MaxBlockSize)+1)
		for body, expectedStatus := range map[io.Reader]int{
			strings.NewReader(""): http.StatusBadRequest, io.MultiReader(): http.StatusBadRequest,
			strings.NewReader(oversized): http.StatusRequestEntityTooLarge, io.MultiReader(strings.NewReader(oversized)): http.StatusRequestEntityTooLarge,
			io.MultiReader(strings.NewReader("truncated"), iotest.ErrReader(io.ErrUnexpectedEOF)): http.StatusBadRequest,
		} {
			f.sendRequest(newRequest(http.MethodPost, "/v1/blobs/a", body), expectedStatus)
		}
		for _, namespace := range []string{"A", "a_b", "a%2Fb", "%00", strings.Repeat("a", 33)} {
			f.requireErrorText(f.sendRequest(newBlobRequest(namespace, "blob", ""), http.StatusBadRequest), "a-z, 0-9 and -")
		}
		f.submitBlob("a", "blob", strings.Repeat("k", 256), http.StatusBadRequest)
		f.submitData("valid", http.StatusOK, 1)
		f.requireNoQueuedBytes()
	})
}

func TestKeyNamesOneBlobOfItsNamespace(t *testing.T) {
	runBlobTest(t, func(_ *testing.T, f *fixture) {
		f.submitWithKey("raw", "key", http.StatusOK, 1)
		f.submitBlob("a", "first", "", http.StatusOK)
		queued, repeated, other := f.startBlob("a", "blob", "key", http.StatusOK), f.startBlob("a", "blob", `"key"`, http.StatusOK), f.startBlob("b", "other", "key", http.StatusOK)
		f.submitBlob("a", "blub", "key", http.StatusUnprocessableEntity)
		f.requireReceipt(repeated(), queued())
		f.requireReceipt(f.submitBlob("a", "blob", "key", http.StatusOK), queued())
		f.submitBlob("a", "blub", "key", http.StatusUnprocessableEntity)
		f.requireNamespace("b", other().Height, "other")
		f.requireNamespace("a", f.submitBlob("a", "blob", "new key", http.StatusOK).Height, "first", "blob", "blob")
		f.requireNoQueuedBytes()
	})
}

func TestBlobWhoseClientLeavesTheQueueIsNotPacked(t *testing.T) {
	runBlobTest(t, func(t *testing.T, f *fixture) {
		f.submitBlob("a", "first", "", http.StatusOK)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		f.sendRequest(newBlobRequest("a", "withdrawn", "key").WithContext(ctx), http.StatusServiceUnavailable)
		f.requireNamespace("a", f.submitBlob("a", "reused key", "key", http.StatusOK).Height, "first", "reused key")
	})
}

func TestBlobThatTimesOutWithAHeightIsJoinedByItsRetry(t *testing.T) {
	for _, key := range []string{"", "key"} {
		t.Run(key, func(t *testing.T) {
			runBlobTest(t, func(_ *testing.T, f *fixture) {
				endOutage := f.startOutage()
				expected := f.submitBlob("a", "blob", key, http.StatusServiceUnavailable)
				f.requireReceipt(f.submitBlob("a", "blob", key, http.StatusServiceUnavailable), expected)
				endOutage()
				f.requireReceipt(f.submitBlob("a", "blob", key, http.StatusOK), expected)
				f.requireNamespace("a", f.submitBlob("a", "last", "", http.StatusOK).Height, "blob", "last")
			})
		})
	}
}

func TestBlobKeysSurviveEveryKindOfRestart(t *testing.T) {
	for name, getDisk := range map[string]func(f *fixture, oldDisk string) string{
		"SameDisk":  func(f *fixture, _ string) string { return f.copyDisk() },
		"OldDisk":   func(_ *fixture, oldDisk string) string { return oldDisk },
		"EmptyDisk": func(f *fixture, _ string) string { return f.t.TempDir() },
		"CorruptIndexes": func(f *fixture, _ string) string {
			disk := f.copyDisk()
			paths, _ := filepath.Glob(filepath.Join(disk, packer.IndexDirectoryName, "*"))
			for _, path := range paths {
				f.RequireNoError(os.Truncate(path, 20))
			}
			return disk
		},
		"OldDiskAndThirdsDown": func(f *fixture, oldDisk string) string {
			f.StopNodes(f.listServers(0, 2)...)
			return oldDisk
		},
	} {
		t.Run(name, func(t *testing.T) {
			runBlobTest(t, func(_ *testing.T, f *fixture) {
				first, oldDisk := f.submitBlob("a", "first", "1", http.StatusOK), f.copyDisk()
				var waits []func() packer.Receipt
				for index := range 100 { // The index needs a second request.
					waits = append(waits, f.startBlob("b", fmt.Sprint(index), fmt.Sprint(index), http.StatusOK))
				}
				last := waits[99]()
				disk := getDisk(f, oldDisk)
				f.RequireNoError(f.stop())
				f.RequireNoError(f.startProcess(disk))
				early, conflicting := f.startBlob("a", "first", "1", http.StatusOK), f.startBlob("b", "other", "5", http.StatusUnprocessableEntity)
				f.requireReceipt(early(), first)
				conflicting()
				f.requireReceipt(f.submitBlob("b", "99", "99", http.StatusOK), last)
				f.requireNamespace("a", f.submitBlob("a", "second", "2", http.StatusOK).Height, "first", "second")
			})
		})
	}
}

func TestPendingBlobBlockIsCompletedAfterARestart(t *testing.T) {
	runBlobTest(t, func(_ *testing.T, f *fixture) {
		endOutage := f.startOutage()
		expected, disk := f.submitBlob("a", "blob", "key", http.StatusServiceUnavailable), f.copyDisk()
		f.RequireNoError(os.RemoveAll(filepath.Join(disk, packer.IndexDirectoryName)))
		f.restartProducer(disk)
		endOutage()
		f.requireReceipt(f.submitBlob("a", "blob", "key", http.StatusOK), expected)
		f.requireNamespace("a", f.submitBlob("a", "last", "", http.StatusOK).Height, "blob", "last")
	})
}

func TestBlobOfACorruptPendingBlockIsPackedAgainAfterARestart(t *testing.T) {
	runBlobTest(t, func(_ *testing.T, f *fixture) {
		endOutage := f.startOutage()
		f.submitBlob("a", "blob", "key", http.StatusServiceUnavailable)
		f.RequireNoError(f.stop())
		f.RequireNoError(os.Truncate(f.listPendingFiles()[0], 10))
		f.restartProducer(f.copyDisk())
		endOutage()
		f.requireNamespace("a", f.submitBlob("a", "blob", "key", http.StatusOK).Height, "blob")
	})
}

func TestLostBlockWithAnUnknownIndexDelaysBlobsForTheRebuildDeadline(t *testing.T) {
	runBlobTest(t, func(_ *testing.T, f *fixture) {
		f.submitBlob("a", "lost", "1", http.StatusOK)
		time.Sleep(time.Second)
		disk := f.copyDisk()
		f.RequireNoError(f.stop())
		f.RequireNoError(os.RemoveAll(filepath.Join(disk, packer.IndexDirectoryName)))
		f.eraseServers(f.listServers(0, 6)...)
		f.restartProducer(disk)
		f.waitUntilProducerIsReady()
		start := time.Now()
		time.Sleep(10 * time.Second)
		if f.submitBlob("a", "new", "2", http.StatusOK); time.Since(start) < 28*time.Second || time.Since(start) > 33*time.Second {
			f.t.Errorf("the first receipt followed the term by %s, expected about 30 s", time.Since(start))
		}
	})
}

// Storage nodes 4 and 5 miss the block, 2 and 3 lose their disks, and 0 is down. The shards of 1 lack the index.
func TestBlobsWaitForTheIndexOfABlockThatAnAbsentSignerHas(t *testing.T) {
	runBlobTest(t, func(_ *testing.T, f *fixture) {
		f.StopNodes(f.Storage[4:]...)
		data := strings.Repeat("blob", 10_000)
		first := f.submitBlob("a", data, "key", http.StatusOK)
		time.Sleep(2 * time.Second)
		f.RequireNoError(f.stop())
		f.StopNodes(f.listServers(0, 6)...) // That empties the caches of whole blocks.
		f.RemovePath("", f.Storage[2:4]...)
		f.startServers(f.Storage[1:]...)
		f.restartProducer(f.t.TempDir())
		f.waitUntilProducerIsReady()
		time.Sleep(time.Minute)
		f.submitBlob("a", data, "key", http.StatusServiceUnavailable)
		f.submitData("raw blocks do not wait", http.StatusOK, 2)
		f.startServers(f.Storage[0])
		time.Sleep(10 * time.Second)
		f.requireReceipt(f.submitBlob("a", data, "key", http.StatusOK), first)
	})
}

func TestQueuedBlobAboveTheNextEpochsBlockSizeIsRefused(t *testing.T) {
	runEpochTest(t, func(t *testing.T, f *epochFixture) {
		member := f.Chain.Root().Producers[0]
		next := f.Change(epochtest.Edit{LeadHeights: testLeadHeights, EditParameters: func(parameters *roster.Parameters) { parameters.MaxBlockSize = 1000 }})
		for height := uint64(3); height < next.FirstHeight-1; height++ {
			f.requireHeight(member, fmt.Sprint("blob", height), height)
		}
		// The second one is queued while the old limit applies, and the last block of the epoch has no room for both.
		var statuses []int
		var submissions sync.WaitGroup
		var mutex sync.Mutex
		for range 2 {
			submissions.Go(func() {
				recorder := httptest.NewRecorder()
				f.GetProcess(member).Host.HTTPServer().ServeHTTP(recorder, newBlobRequest("a", strings.Repeat("x", f.Chain.Root().MaxBlockSize/2), ""))
				mutex.Lock()
				defer mutex.Unlock()
				statuses = append(statuses, recorder.Code)
			})
		}
		submissions.Wait()
		if slices.Sort(statuses); !slices.Equal(statuses, []int{http.StatusOK, http.StatusRequestEntityTooLarge}) {
			t.Errorf("statuses are %v, expected 200 and 413", statuses)
		}
		f.requireHeight(member, "blob-last", next.FirstHeight)
	})
}

// The incumbent stalls at each moment of a block's way, and resumes after the standby has answered the retries.
func TestKeyGivesOneBlobAcrossAFailover(t *testing.T) {
	const linkDelay = 50 * time.Millisecond
	for _, stallTime := range []time.Duration{0, linkDelay / 2, linkDelay * 3 / 2, linkDelay * 5 / 2, 10 * linkDelay} {
		for _, reachedCount := range []int{0, 1, 3} {
			t.Run(fmt.Sprint(stallTime, "/", reachedCount), func(t *testing.T) {
				runStandbyTest(t, 1, func(_ *testing.T, f *fixture, incumbent, standby *process) {
					f.submitBlob("a", "refused", "", http.StatusServiceUnavailable)
					f.process = incumbent
					first := f.submitBlob("a", "first", "1", http.StatusOK)
					time.Sleep(f.Network.MinBlockInterval)
					incumbent.mesh.SetDelay(linkDelay)
					data, original := strings.Repeat("second", 20_000), httptest.NewRecorder()
					var stalled sync.WaitGroup
					stalled.Go(func() { incumbent.runtime.Mux.ServeHTTP(original, newBlobRequest("a", data, "2")) })
					if stallTime > 0 {
						time.Sleep(stallTime)
					}
					incumbent.mesh.BlockLinks(f.listServers(reachedCount, 6)...)
					f.requireTakeover(time.Now(), standby)
					f.requireReceipt(f.submitBlob("a", "first", "1", http.StatusOK), first)
					second := f.submitBlob("a", data, "2", http.StatusOK)
					incumbent.mesh.BlockLinks()
					stalled.Wait()
					if original.Code == http.StatusOK {
						f.requireReceipt(reply{recorder: original}.getReceipt(), second)
					}
					time.Sleep(20 * time.Second)
					f.RequireNoError(standby.stop())
					f.requireTakeover(time.Now(), incumbent)
					f.requireReceipt(f.submitBlob("a", data, "2", http.StatusOK), second)
					f.requireNamespace("a", f.submitBlob("a", "third", "3", http.StatusOK).Height, "first", data, "third")
				})
			})
		}
	}
}

func TestStandbyCachesTheIndexesOfTheIncumbent(t *testing.T) {
	runStandbyTest(t, 1, func(t *testing.T, f *fixture, incumbent, standby *process) {
		f.process = incumbent
		f.submitBlob("a", "first", "1", http.StatusOK)
		f.submitBlob("a", "second", "2", http.StatusOK)
		time.Sleep(3 * time.Second)
		if entries, err := os.ReadDir(filepath.Join(standby.runtime.DataDirectory, packer.IndexDirectoryName)); len(entries) != 2 {
			t.Errorf("the standby has %d indexes and error %v, expected 2", len(entries), err)
		}
	})
}

func TestFramesShareABlockUnderCommitmentsToTheirRanges(t *testing.T) {
	runCustomTest(t, setup{configure: setBlobLimits, options: defaultOptions, hasVotingRelays: true}, func(t *testing.T, f *fixture) {
		f.submitBlob("a", "first", "", http.StatusOK)
		var batchers sync.WaitGroup
		for index := range 5 {
			batchers.Go(func() {
				frame := retrievaltest.GenerateData(byte(index), 1000*index+1)
				commitment := f.sendRequest(newRequest(http.MethodPost, "/put", bytes.NewReader(frame)), http.StatusOK).recorder.Body.Bytes()
				actual := f.sendRequest(newRequest(http.MethodGet, fmt.Sprintf("/get/0x%x", commitment), nil), http.StatusOK).recorder.Body.Bytes()
				if decoded, err := altda.Decode(commitment); err != nil || decoded.Header.Height != 2 || !bytes.Equal(actual, frame) {
					t.Errorf("frame %d has height %d and error %v, and reads back as %d bytes", index, decoded.Header.Height, err, len(actual))
				}
			})
		}
		batchers.Wait()
	})
}

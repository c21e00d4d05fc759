package gateway

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/blob"
	"github.com/baltra/dasnet/internal/protocol/custody"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

// blobGateway is a gateway and a client.GatewayReader that calls it without a socket.
type blobGateway struct {
	*client.GatewayReader
	t   *testing.T
	mux *http.ServeMux
	// editReply, if set, replaces each body.
	editReply func([]byte) []byte
}

func newBlobGateway(t *testing.T, cluster *retrievaltest.Cluster, config HandlerConfig) *blobGateway {
	h := newTestHandler(t, cluster, config)
	g := &blobGateway{t: t, mux: newMux(h)}
	g.mux.HandleFunc(BlobRoute, h.serveBlobs)
	g.mux.HandleFunc(RangeRoute, h.serveRange)
	var err error
	g.GatewayReader, err = client.NewGatewayReader(cluster.Network, "127.0.0.1", client.GatewayOptions{HTTPClient: &http.Client{Transport: g}})
	requireNoError(t, err)
	return g
}

func (g *blobGateway) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	if g.mux.ServeHTTP(recorder, request); g.editReply != nil {
		recorder.Body = bytes.NewBuffer(g.editReply(recorder.Body.Bytes()))
	}
	return recorder.Result(), nil
}

func (g *blobGateway) get(path string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	g.mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
	return recorder
}

func (g *blobGateway) requireBlobs(height uint64, namespace string, expected [][]byte) client.BlobList {
	g.t.Helper()
	list, err := g.GetBlobs(g.t.Context(), height, namespace)
	if err != nil || !slices.EqualFunc(list.Blobs, expected, func(actual client.Blob, data []byte) bool { return bytes.Equal(actual.Data, data) }) {
		g.t.Errorf("namespace %s at height %d has %d blobs and error %v, expected the %d submitted ones", namespace, height, len(list.Blobs), err, len(expected))
	}
	var fromJSON client.BlobList
	reply := g.get(fmt.Sprintf("/v1/blocks/%d/blobs/%s", height, namespace)).Body.Bytes()
	if err := json.Unmarshal(reply, &fromJSON); err != nil || !bytes.Equal(fromJSON.Encode(), list.Encode()) {
		g.t.Errorf("namespace %s at height %d: the JSON reply %.200s differs from the binary one; error %v", namespace, height, reply, err)
	}
	return list
}

// generateBlobs returns up to maxCount blobs of up to maxLength bytes for each of five namespaces.
func generateBlobs(random *rand.Rand, maxCount, maxLength int) map[string][][]byte {
	blobs := map[string][][]byte{}
	for index := range 5 {
		namespace := fmt.Sprintf("rollup-%d", index)
		for range 1 + random.IntN(maxCount) {
			blobs[namespace] = append(blobs[namespace], retrievaltest.GenerateData(byte(random.Int()), 1+random.IntN(maxLength)))
		}
	}
	return blobs
}

func TestEveryNamespaceReadsBackFromServersAndFromTheArchive(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		random := rand.New(rand.NewPCG(1, 2))
		var blocks []map[string][][]byte
		for _, limits := range [][2]int{{1, 1}, {3, 100}, {450, 20}, {4, 9000}, {2, 400_000}} {
			blocks = append(blocks, generateBlobs(random, limits[0], limits[1]))
			f.AddBlobBlock(uint64(len(blocks)), retrievaltest.PackBlobs(blocks[len(blocks)-1]))
		}
		requireAllBlobs := func(g *blobGateway) {
			for index, blobs := range blocks {
				for _, namespace := range []string{"a", "rollup-0", "rollup-1", "rollup-2", "rollup-20", "rollup-3", "rollup-4", "z"} {
					g.requireBlobs(uint64(index+1), namespace, blobs[namespace])
				}
			}
		}
		direct := newBlobGateway(t, f.Cluster, HandlerConfig{cacheBytes: DefaultCacheBytes})
		requireAllBlobs(direct)
		f.runFollower(5 * time.Second)
		f.PruneThrough(uint64(len(blocks)))
		time.Sleep(cacheLifetime)
		if _, err := direct.GetBlobs(t.Context(), 1, "a"); !errors.Is(err, client.ErrPruned) {
			t.Errorf("error is %v, expected ErrPruned", err)
		}
		requireAllBlobs(newBlobGateway(t, f.Cluster, HandlerConfig{source: f.newSource(true), cacheBytes: DefaultCacheBytes}))
	})
}

func TestReadersOfANamespaceShareOneSmallDownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const length = 100_000
		cluster := retrievaltest.NewCluster(t, 6)
		blobs := map[string][][]byte{"large": {make([]byte, 2<<20)}, "small": {retrievaltest.GenerateData(1, length)}}
		cluster.AddBlobBlock(1, retrievaltest.PackBlobs(blobs))
		g := newBlobGateway(t, cluster, HandlerConfig{cacheBytes: DefaultCacheBytes})
		var readers sync.WaitGroup
		for range 50 {
			readers.Go(func() { g.requireBlobs(1, "small", blobs["small"]) })
		}
		readers.Wait()
		replyLength := g.get("/v1/blocks/1/blobs/small").Body.Len()
		if downloaded := cluster.ReplyBytes.Load(); downloaded > length+15_000 ||
			replyLength > (length+8000)*4/3 {
			t.Errorf("the gateway downloaded %d bytes and replied with %d for a blob of %d", downloaded, replyLength, length)
		}
	})
}

func TestBlobsAreRebuiltWhenTheServersOfTheIndexAreDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := retrievaltest.NewCluster(t, 200)
		blobs := generateBlobs(rand.New(rand.NewPCG(3, 4)), 3, 5000)
		cluster.AddBlobBlock(1, retrievaltest.PackBlobs(blobs))
		cluster.SetFault(retrievaltest.FaultCrashed, cluster.Servers[len(cluster.Storage):]...)
		for _, node := range cluster.Storage {
			if slices.Contains(custody.GetStorageShards(len(cluster.Storage), node.Index), 0) {
				cluster.SetFault(retrievaltest.FaultCrashed, node)
			}
		}
		newBlobGateway(t, cluster, HandlerConfig{}).requireBlobs(1, "rollup-2", blobs["rollup-2"])
	})
}

func TestMalformedIndexAndRawBlockGiveEveryReaderNoBlobs(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		var vectors struct {
			Block     string            `json:"block"`
			Malformed map[string]string `json:"malformed_blocks"`
		}
		content, err := os.ReadFile("../../protocol/blob/testdata/vectors.json")
		requireNoError(t, errors.Join(err, json.Unmarshal(content, &vectors)))
		valid, _ := hex.DecodeString(vectors.Block)
		f.AddBlock(1, valid)
		// The defect of this index lies beyond the first request, and far from the entries of namespace a.
		long := retrievaltest.PackBlobs(map[string][][]byte{"a": {{1}}, "b": slices.Repeat([][]byte{{2}}, 1000)})
		lastHeight := f.AddBlobBlock(2, long[:len(long)-1]).Height
		for _, text := range vectors.Malformed {
			block, _ := hex.DecodeString(text)
			lastHeight = f.AddBlobBlock(lastHeight+1, block).Height
		}
		f.runFollower(5 * time.Second)
		for _, config := range []HandlerConfig{{}, {source: f.newSource(true)}} {
			g := newBlobGateway(t, f.Cluster, config)
			for height := uint64(1); height <= lastHeight; height++ {
				if list := g.requireBlobs(height, "a", nil); list.IsIndexMalformed != (height > 1) {
					t.Errorf("height %d: IsIndexMalformed is %t", height, list.IsIndexMalformed)
				}
			}
		}
	})
}

func TestReaderRefusesEveryChangeOfAReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := retrievaltest.NewCluster(t, 6)
		blobs := map[string][][]byte{"a": {[]byte("first"), []byte("other"), retrievaltest.GenerateData(1, 1500)}, "b": {[]byte("b")}}
		cluster.AddBlobBlock(1, retrievaltest.PackBlobs(blobs))
		cluster.AddBlobBlock(2, retrievaltest.PackBlobs(map[string][][]byte{"b": blobs["b"]}))
		g := newBlobGateway(t, cluster, HandlerConfig{})
		original, other, absent := g.requireBlobs(1, "a", blobs["a"]), g.requireBlobs(2, "a", nil), g.requireBlobs(1, "c", nil)
		edits := map[string]func(*blob.List){
			"omitted last blob":  func(list *blob.List) { list.Blobs = list.Blobs[:2] },
			"added blob":         func(list *blob.List) { list.Blobs = append(list.Blobs, list.Blobs[0]) },
			"swapped data":       func(list *blob.List) { list.Blobs[0].Data, list.Blobs[1].Data = list.Blobs[1].Data, list.Blobs[0].Data },
			"moved boundary":     func(list *blob.List) { list.Blobs[0].Data, list.Blobs[1].Data = []byte("firstot"), []byte("her") },
			"changed byte":       func(list *blob.List) { list.Blobs[2].Data[1499]++ },
			"changed offset":     func(list *blob.List) { list.Blobs[1].Offset++ },
			"malformed index":    func(list *blob.List) { list.Blobs, list.IsIndexMalformed, list.Proof = nil, true, absent.Proof },
			"proof of absence":   func(list *blob.List) { list.Blobs, list.Proof = nil, absent.Proof },
			"another namespace":  func(list *blob.List) { *list = absent },
			"another height":     func(list *blob.List) { *list = other },
			"relabelled height":  func(list *blob.List) { *list, list.Height = other, 1 },
			"truncated proof":    func(list *blob.List) { list.Proof = list.Proof[:len(list.Proof)-1] },
			"extended proof":     func(list *blob.List) { list.Proof = append(list.Proof, 0) },
			"another headerHash": func(list *blob.List) { list.HeaderHash = other.HeaderHash },
		}
		for offset := 0; offset < len(original.Proof); offset += 17 {
			edits[fmt.Sprintf("proof byte %d", offset)] = func(list *blob.List) { list.Proof[offset] ^= 0x80 }
		}
		for name, edit := range edits {
			g.editReply = func(reply []byte) []byte {
				list, err := blob.DecodeList(reply)
				requireNoError(t, err)
				edit(&list)
				return list.Encode()
			}
			if list, err := g.GetBlobs(t.Context(), 1, "a"); err == nil {
				t.Errorf("%s: the reader accepted %d blobs", name, len(list.Blobs))
			}
		}
	})
}

func TestBlobRouteStatuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := retrievaltest.NewCluster(t, 6)
		hash := cluster.AddBlock(1, []byte("raw")).Hash()
		g := newBlobGateway(t, cluster, HandlerConfig{})
		for path, expectedStatus := range map[string]int{
			"1/blobs/a": http.StatusOK, "1/blobs/a?header_hash=" + hash.String(): http.StatusOK,
			"2/blobs/a": http.StatusNotFound, "2/blobs/a?header_hash=" + hash.String(): http.StatusNotFound, "2/blobs/a?wait=true": http.StatusNotFound,
			"0/blobs/a": http.StatusBadRequest, "x/blobs/a": http.StatusBadRequest, "1/blobs/A": http.StatusBadRequest,
			"1/blobs/a?format=xml": http.StatusBadRequest, "1/blobs/a?wait=soon": http.StatusBadRequest, "1/blobs/a?header_hash=0": http.StatusBadRequest, "1/blobs/a?other=1": http.StatusBadRequest,
		} {
			if reply := g.get("/v1/blocks/" + path); reply.Code != expectedStatus || reply.Code == http.StatusOK && !bytes.Contains(reply.Body.Bytes(), []byte(`"blobs":[]`)) {
				t.Errorf("%s: reply is %d %.200s, expected status %d", path, reply.Code, reply.Body, expectedStatus)
			}
		}
		cluster.SetFault(retrievaltest.FaultCrashed, cluster.Servers...)
		if _, err := g.GetBlobs(t.Context(), 1, "a"); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("error is %v, expected ErrUnavailable", err)
		}
	})
}

func TestFollowerWaitsForBlocksAndOutagesAndReportsAnUnusedHeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := retrievaltest.NewCluster(t, 6)
		addBlock := func(height uint64) {
			cluster.AddBlobBlock(height, retrievaltest.PackBlobs(map[string][][]byte{"a": {{byte(height)}}}))
		}
		go func() {
			addBlock(1)
			time.Sleep(2 * heightWaitTimeout)
			cluster.SetFault(retrievaltest.FaultCrashed, cluster.Servers...)
			addBlock(2)
			time.Sleep(2 * heightWaitTimeout)
			cluster.SetFault(retrievaltest.FaultNone, cluster.Servers...)
			addBlock(4)
		}()
		ctx, cancel := context.WithTimeout(t.Context(), 6*heightWaitTimeout)
		defer cancel()
		var results []string
		for list, err := range newBlobGateway(t, cluster, HandlerConfig{}).FollowBlobs(ctx, 1, "a") {
			results = append(results, fmt.Sprint(list.Height, len(list.Blobs), errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrPruned), err == nil))
		}
		if expected := []string{"1 1 false true", "2 1 false true", "3 0 true false", "4 1 false true", "0 0 false false"}; !slices.Equal(results, expected) {
			t.Errorf("results are %q, expected %q", results, expected)
		}
	})
}

// A transition on an idle network leaves that many heights unused.
func TestFollowerWaitsOnceForConsecutiveUnusedHeights(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const unusedCount = 96
		cluster := retrievaltest.NewCluster(t, 6)
		for _, height := range []uint64{1, unusedCount + 2} {
			cluster.AddBlobBlock(height, retrievaltest.PackBlobs(map[string][][]byte{"a": {{1}}}))
		}
		start, reportedCount := time.Now(), 0
		for list, err := range newBlobGateway(t, cluster, HandlerConfig{}).FollowBlobs(t.Context(), 2, "a") {
			if !errors.Is(err, client.ErrNotFound) {
				if err != nil || list.Height != unusedCount+2 {
					t.Errorf("height %d has error %v, expected the block of height %d", list.Height, err, unusedCount+2)
				}
				break
			}
			reportedCount++
		}
		if elapsed := time.Since(start); reportedCount != unusedCount || elapsed < 30*time.Second || elapsed > heightWaitTimeout {
			t.Errorf("%d unused heights took %v, expected %d in 30s to %v", reportedCount, elapsed, unusedCount, heightWaitTimeout)
		}
	})
}

func TestRangeCommitmentIsAnsweredWithItsBytesOrIsInvalid(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		data := retrievaltest.GenerateData(1, 200_000)
		signed := f.AddBlobBlock(1, data)
		joint := headertest.CertifyJoint(t, f.Network, f.Keys, signed.Hash())
		formatRangePath := func(offset, length int) string {
			return fmt.Sprintf("/get/0x%x", altda.EncodeRange(signed, joint, offset, length))
		}
		requireReplies := func(get getFunc) {
			for _, valid := range [][2]int{{0, 1}, {777, 50_000}, {len(data) - 1, 1}, {0, len(data)}} {
				get.requireReply(t, formatRangePath(valid[0], valid[1]), http.StatusOK, string(data[valid[0]:][:valid[1]]))
			}
			for _, invalid := range [][2]int{{0, 0}, {len(data), 1}, {1, len(data)}, {1<<31 - 1, 1<<31 - 1}, {-1, 2}} {
				get.requireReply(t, formatRangePath(invalid[0], invalid[1]), http.StatusOK, "")
			}
		}
		direct := newGateway(t, f.Cluster, HandlerConfig{})
		if direct.requireReply(t, formatRangePath(5, 1000), http.StatusOK, string(data[5:1005])); f.ReplyBytes.Load() > 5000 {
			t.Errorf("the gateway downloaded %d bytes for a range of 1000", f.ReplyBytes.Load())
		}
		requireReplies(direct)
		f.runFollower(5 * time.Second)
		archived := newGateway(t, f.Cluster, HandlerConfig{source: f.newSource(true)})
		requireReplies(archived)
		f.PruneThrough(1)
		requireReplies(archived)
		direct.requireReply(t, formatRangePath(0, 1), http.StatusServiceUnavailable, "")
	})
}

func TestRangeProofComesFromServersAndFromTheArchive(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		data := retrievaltest.GenerateData(1, 200_000)
		hash := f.AddBlock(1, data).Hash()
		requireReplies := func(g *blobGateway) {
			for query, expected := range map[string][]byte{
				"length=1": data[:1], "offset=777&length=50000&header_hash=" + hash.String(): data[777:50_777], "offset=199999&length=1": data[199_999:],
			} {
				if proven, err := client.VerifyRangeProof(f.Network, g.get("/v1/blocks/1/range?"+query).Body.Bytes()); err != nil || !bytes.Equal(proven.Data, expected) {
					t.Errorf("%s: the proof has %d bytes and error %v, expected the %d of the range", query, len(proven.Data), err, len(expected))
				}
			}
			for _, query := range []string{"", "length=0", "length=-1", "offset=200000&length=1", "offset=1&length=2147483647", "length=1&length=1"} {
				if reply := g.get("/v1/blocks/1/range?" + query); reply.Code != http.StatusBadRequest {
					t.Errorf("%s: reply is %d %.200q, expected status 400", query, reply.Code, reply.Body)
				}
			}
		}
		requireReplies(newBlobGateway(t, f.Cluster, HandlerConfig{}))
		f.runFollower(5 * time.Second)
		f.PruneThrough(1)
		requireReplies(newBlobGateway(t, f.Cluster, HandlerConfig{source: f.newSource(true)}))
	})
}

func TestOnlyAHeightNearTheHeadIsAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := retrievaltest.NewCluster(t, 6)
		cluster.AddBlock(100, []byte("head"))
		g := newBlobGateway(t, cluster, HandlerConfig{cacheBytes: DefaultCacheBytes})
		for height, isAwaited := range map[int]bool{100 + maxAwaitedCount: true, 101 + maxAwaitedCount: false} {
			start := time.Now()
			reply := g.get(fmt.Sprintf("/v1/blocks/%d/blobs/a?wait=true", height))
			if reply.Code != http.StatusNotFound || time.Since(start) >= heightWaitTimeout != isAwaited {
				t.Errorf("height %d: reply is %d after %s, expected 404 and isAwaited %t", height, reply.Code, time.Since(start), isAwaited)
			}
		}
	})
}

package gateway

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/server/archiver/completeness"
	"github.com/baltra/dasnet/internal/store/archive"
)

func newEpochConfig(e *retrievaltest.Epochs, root *roster.Network) HandlerConfig {
	fetcher := e.NewChainFetcher(root)
	return HandlerConfig{Network: root, Fetcher: fetcher, Logger: slog.New(slog.DiscardHandler), rosterCheck: &rosterCheck{fetcher: fetcher}}
}

func newEpochHandler(t *testing.T, config HandlerConfig) *handler {
	h, err := newHandler(config, func(string) {})
	requireNoError(t, err)
	return h
}

func TestEveryGatewayGivesOneAnswerAcrossEpochs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := retrievaltest.NewEpochs(t)
		second, third := e.Advance(10), e.Advance(20)
		latest := third.AddBlock(20, []byte("third"))
		otherLink, laterEpoch, belowFirstHeight := latest, latest, latest
		otherLink.LinkHash[0]++
		laterEpoch.Epoch, laterEpoch.Height = 4, 30
		belowFirstHeight.Height = 19
		expectedBodies := map[string]string{
			formatPath(t, e.Root, e.Root.AddBlock(1, []byte("first"))):   "first",
			formatPath(t, second, second.AddBlock(10, []byte("second"))): "second",
			formatPath(t, third, latest):                                 "third",
			formatPath(t, second, latest):                                "",
			formatPath(t, e.Root, latest):                                "",
			formatPath(t, third, otherLink):                              "",
			formatPath(t, third, laterEpoch):                             "",
			formatPath(t, third, belowFirstHeight):                       "",
		}
		for path, expected := range expectedBodies {
			for _, root := range []*roster.Network{e.Root.Network, e.GetChain().ExportRoot()} {
				newClientWithHash(newEpochHandler(t, newEpochConfig(e, root))).requireReply(t, path, http.StatusOK, expected)
			}
		}
		withoutAdministrators, err := roster.NewNetwork(e.Root.Network.GetParameters(), e.Root.Network.ListMembers())
		requireNoError(t, err)
		released := newEpochHandler(t, newEpochConfig(e, withoutAdministrators))
		newClientWithHash(released).requireReply(t, formatPath(t, third, latest), http.StatusServiceUnavailable, "")
		if expected, _ := altda.ComputeValidityHash(e.GetChain().ExportRoot()); released.validityHash != expected {
			t.Errorf("the validity hash changed from %s to %s", released.validityHash, expected)
		}
	})
}

func TestUnknownEpochIsInvalidOnlyAfterFreshDenial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := retrievaltest.NewEpochs(t)
		get, forged := newClientWithHash(newEpochHandler(t, newEpochConfig(e, e.Root.Network))), e.Root.AddBlock(10, []byte("block"))
		forged.Epoch, forged.LinkHash[0] = 2, 1
		path := fmt.Sprintf("/get/0x%x", altda.Encode(forged, headertest.CertifyJoint(t, e.Root.Network, e.Root.Keys, forged.Hash()), epoch.Approval{}))
		get.requireReply(t, path, http.StatusOK, "")
		for _, fault := range []retrievaltest.Fault{retrievaltest.FaultCrashed, retrievaltest.FaultPaused, retrievaltest.FaultEmptyDisk} {
			e.Root.SetFault(fault, e.Root.Storage[:3]...)
			get.requireReply(t, path, http.StatusServiceUnavailable, "")
		}
		e.Root.SetFault(retrievaltest.FaultNone, e.Root.Storage[0])
		get.requireReply(t, path, http.StatusOK, "")

		// The relays and a third of the storage nodes deny a link for which the others have voted.
		second := e.Advance(11)
		valid := formatPath(t, second, second.AddBlock(11, []byte("second")))
		e.Root.SetFault(retrievaltest.FaultOldDisk, e.Root.Servers[4:]...)
		e.Root.SetFault(retrievaltest.FaultEmptyDisk, e.Root.Storage[:4]...)
		get.requireReply(t, valid, http.StatusServiceUnavailable, "")
		e.Root.SetFault(retrievaltest.FaultNone, e.Root.Storage[0])
		get.requireReply(t, valid, http.StatusOK, "second")
	})
}

// retiredServers selects the servers of a retired epoch that deny its link, and those that are honest. The others are down.
type retiredServers func(*retrievaltest.Cluster) (deniers, honest []roster.NodeID)

func selectOnlyDeniers(c *retrievaltest.Cluster) (deniers, honest []roster.NodeID) {
	return c.Servers, nil
}

func setRetiredFaults(c *retrievaltest.Cluster, selectServers retiredServers) {
	c.AddBlock(c.Network.FirstHeight+1, []byte("first"))
	c.AddBlock(c.Network.FirstHeight+2, []byte("last"))
	deniers, honest := selectServers(c)
	c.SetFault(retrievaltest.FaultCrashed, c.Servers...)
	c.SetFault(retrievaltest.FaultOldDisk, deniers...)
	c.SetFault(retrievaltest.FaultNone, honest...)
}

// verifyWithoutAdministrators returns the result for a valid commitment of a new gateway whose file lists no administrators.
func verifyWithoutAdministrators(t *testing.T, selectServers retiredServers) (err error) {
	synctest.Test(t, func(t *testing.T) {
		e := retrievaltest.NewEpochs(t)
		second := e.Advance(10)
		commitment := encodeCommitment(t, second, second.AddBlock(10, []byte("second")))
		setRetiredFaults(e.Root, selectServers)
		root, rootErr := roster.NewNetwork(e.Root.Network.GetParameters(), e.Root.Network.ListMembers())
		requireNoError(t, rootErr)
		err = newEpochHandler(t, newEpochConfig(e, root)).verifyUnknownEpoch(t.Context(), commitment)
	})
	return err
}

func requireUnavailable(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, retrieval.ErrUnavailable) || errors.Is(err, altda.ErrInvalid) {
		t.Errorf("the error is %v, expected one that selects status 503", err)
	}
}

func TestRetiredStorageNodesMakeNoGatewayDiscardACommitment(t *testing.T) {
	requireUnavailable(t, verifyWithoutAdministrators(t, func(c *retrievaltest.Cluster) (_, _ []roster.NodeID) {
		return c.Servers[:len(c.Storage)+c.Network.RelayQuorum()-1], nil
	}))
}

func TestOneHonestServerRefutesEveryOtherRetiredKey(t *testing.T) {
	for _, index := range []int{0, roster.MinStorageCount} {
		selectServers := func(c *retrievaltest.Cluster) (_, _ []roster.NodeID) { return c.Servers, c.Servers[index : index+1] }
		synctest.Test(t, func(t *testing.T) {
			e := retrievaltest.NewEpochs(t)
			second := e.Advance(10)
			path := formatPath(t, second, second.AddBlock(10, []byte("second")))
			setRetiredFaults(e.Root, selectServers)
			newClientWithHash(newEpochHandler(t, newEpochConfig(e, e.Root.Network))).requireReply(t, path, http.StatusOK, "second")
		})
		requireUnavailable(t, verifyWithoutAdministrators(t, selectServers))
	}
}

func TestBothRetiredQuorumsMakeNoGatewayDiscardACommitment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := retrievaltest.NewEpochs(t)
		clusters, files := []*retrievaltest.Cluster{e.Root}, []*roster.Network{e.Root.Network}
		for index, advance := range []func(uint64) *retrievaltest.Cluster{
			e.Advance, e.AdvanceWithNewAdministrators, e.AdvanceWithNewAdministrators, e.Advance, e.Advance,
		} {
			clusters, files = append(clusters, advance(uint64(10*index+10))), append(files, e.GetChain().ExportRoot())
			setRetiredFaults(clusters[index], selectOnlyDeniers)
		}
		for fileIndex, file := range files {
			get := newClientWithHash(newEpochHandler(t, newEpochConfig(e, file)))
			for _, later := range clusters[fileIndex+1:] {
				get.requireReply(t, formatPath(t, later, later.AddBlock(later.Network.FirstHeight, []byte("block"))), http.StatusServiceUnavailable, "")
			}
		}
		// A gateway without the link discards a commitment that lacks the first approval, so one with the link must too.
		latest := clusters[len(clusters)-1]
		block := latest.AddBlock(latest.Network.FirstHeight, []byte("block"))
		newClientWithHash(newEpochHandler(t, newEpochConfig(e, files[len(files)-1]))).requireReply(t, formatPath(t, latest, block), http.StatusOK, "block")
		latest.Approvals = latest.Approvals[1:]
		for _, file := range []*roster.Network{files[0], files[len(files)-1]} {
			newClientWithHash(newEpochHandler(t, newEpochConfig(e, file))).requireReply(t, formatPath(t, latest, block), http.StatusOK, "")
		}
	})
}

// The gateway cannot tell this from a forged commitment in a network without administrators, which must not halt a rollup.
func TestKnownIssueBothRetiredQuorumsMakeAGatewayWithoutAdministratorsDiscardACommitment(t *testing.T) {
	err := verifyWithoutAdministrators(t, selectOnlyDeniers)
	if !errors.Is(err, altda.ErrInvalid) {
		err = nil
	}
	knownissuetest.ExpectFailure(t, err)
}

func TestCommitmentOfRetiredKeysIsNeitherServedNorDiscarded(t *testing.T) {
	e := retrievaltest.NewEpochs(t)
	second, forged := e.Advance(10), e.Root.AddBlock(10, []byte("forged"))
	get := newClientWithHash(newEpochHandler(t, newEpochConfig(e, e.GetChain().ExportRoot())))
	get.requireReply(t, formatPath(t, e.Root, forged), http.StatusServiceUnavailable, "")
	get.requireReply(t, formatPath(t, second, forged), http.StatusOK, "")
}

func TestArchiveOutlivesEveryEpoch(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		e := retrievaltest.NewEpochs(t)
		e.Root.Network.Retention = time.Minute
		openSource := func(isReadOnly bool) (*archiveSource, HandlerConfig) {
			config := newEpochConfig(e, e.Root.Network)
			f.metrics = prometheus.NewRegistry()
			source := newArchiveSource(config, Options{Archive: f, IsArchiveReadOnly: isReadOnly}, f.metrics)
			config.source = source
			return source, config
		}
		writer, _ := openSource(false)
		stop := f.startSource(writer)
		paths, clusters := map[uint64]string{}, []*retrievaltest.Cluster{e.Root}
		for _, height := range []uint64{1, 2, 3, 8} { // Epoch 2 leaves the heights 4 to 7 unused.
			if height > 2 {
				clusters = append(clusters, e.Advance(height))
			}
			cluster := clusters[len(clusters)-1]
			paths[height] = formatPath(t, cluster, cluster.AddBlock(height, []byte(formatBlock(height))))
			time.Sleep(10 * time.Second)
		}
		time.Sleep(20 * time.Second)
		clusters[1].SetFault(retrievaltest.FaultCrashed, clusters[1].Servers...) // They leave before the new servers report the expiry.
		time.Sleep(2 * time.Minute)
		e.Expire(clusters[0])
		e.Expire(clusters[1])
		linkPath := filepath.Join(string(f.Directory), fmt.Sprintf("%x/link-0000000002", e.Root.Network.ID))
		requireNoError(t, os.Truncate(linkPath, 100))
		time.Sleep(time.Minute)
		stop()
		if progress := writer.archiver.GetProgress(); fmt.Sprint(progress) != fmt.Sprint(archive.Progress{
			NextHeight: 9, Gaps: archive.Gaps{{First: 4, Last: 7, State: archive.StateUnused}},
		}) {
			t.Errorf("the progress is %+v", progress)
		}
		online := e.NewChainFetcher(e.Root.Network)
		for _, config := range []completeness.Config{
			{Archive: archive.New(f, online.Chain), Fetcher: online}, {Archive: archive.New(f, epoch.NewTracker(e.Root.Network))},
		} {
			report, err := completeness.Verify(t.Context(), config)
			if requireNoError(t, err); report.ObjectCount != 4 || report.UnusedCount != 4 || len(report.Problems) != 0 || report.ServerErr != nil {
				t.Errorf("the report is %+v", report)
			}
		}
		clusters[2].SetFault(retrievaltest.FaultCrashed, clusters[2].Servers...)
		for height, path := range paths {
			_, config := openSource(true)
			newClientWithHash(newEpochHandler(t, config)).requireReply(t, path, http.StatusOK, formatBlock(height))
		}
	})
}

func TestRestartedGatewayKeepsLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, directory := retrievaltest.NewEpochs(t), t.TempDir()
		second := e.Advance(10)
		path := formatPath(t, second, second.AddBlock(10, []byte("block")))
		var group sync.WaitGroup
		t.Cleanup(group.Wait)
		for range 2 {
			config := newEpochConfig(e, e.Root.Network)
			keepLocalLinks(t.Context(), directory, config, &group)
			newClientWithHash(newEpochHandler(t, config)).requireReply(t, path, http.StatusOK, "block")
			time.Sleep(2 * retryInterval)
			e.Expire(e.Root)
		}
		if _, err := e.NewChainFetcher(e.Root.Network).FindByHeight(t.Context(), 10); !errors.Is(err, retrieval.ErrUnavailable) {
			t.Errorf("without the stored links the lookup returned %v", err)
		}
	})
}

func TestGatewayReaderFollowsLinksOfGateway(t *testing.T) {
	e := retrievaltest.NewEpochs(t)
	e.Advance(10)
	expected := e.Advance(20).AddBlock(20, []byte("block"))
	h, mux := newEpochHandler(t, newEpochConfig(e, e.Root.Network)), http.NewServeMux()
	mux.HandleFunc(BlobRoute, h.serveBlobs)
	mux.HandleFunc(LinkRoute, h.serveLink)
	server := httptest.NewServer(mux)
	defer server.Close()
	reader, err := client.NewGatewayReader(e.Root.Network, server.URL, client.GatewayOptions{})
	requireNoError(t, err)
	list, err := reader.GetBlobsByHash(t.Context(), 20, expected.Hash(), "rollup")
	requireNoError(t, err)
	if _, err := client.VerifyBlobs(e.Root.Network, list); !errors.Is(err, client.ErrUnknownEpoch) {
		t.Errorf("the first network file gives %v", err)
	}
	_, err = client.VerifyBlobs(reader.GetNetwork(), list)
	requireNoError(t, err)
	for text, expectedStatus := range map[string]int{"0": 400, "x": 400, "4294967296": 400, "1": 404, "2": 200, "4": 404} {
		recorder := httptest.NewRecorder()
		if mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/v1/links/"+text, nil)); recorder.Code != expectedStatus {
			t.Errorf("the link to epoch %s has status %d, expected %d", text, recorder.Code, expectedStatus)
		}
	}
}

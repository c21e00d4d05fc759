package gateway

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

// checkEmpty returns an error unless the reply is an empty 200 with a reason.
func (get getFunc) checkEmpty(path string) error {
	if reply := get(path); reply.Code != http.StatusOK || reply.Body.Len() != 0 || reply.Header().Get("Dasnet-Error") == "" {
		return fmt.Errorf("reply to %.40s is %d %.40q, expected an empty 200 with a reason", path, reply.Code, reply.Body)
	}
	return nil
}

func TestInvalidFirstCommitmentStaysEmptyWhateverServersKnow(t *testing.T) {
	for _, test := range []struct{ hasHash, isLegacy bool }{{true, true}, {true, false}, {false, false}, {false, true}} {
		synctest.Test(t, func(t *testing.T) {
			cluster := retrievaltest.NewCluster(t, 6)
			get := newGateway(t, cluster, HandlerConfig{})
			if test.hasHash {
				get = newGatewayWithHash(t, cluster)
			}
			signed := cluster.AddUncertifiedSquare(1, cluster.ExtendData([]byte("certified after it was posted")))
			path := fmt.Sprintf("/get/0x%x", altda.Encode(signed, headertest.Certify(t, cluster.Network, cluster.Keys, signed.Hash())))
			if test.isLegacy {
				path = formatLegacyPath(1, signed.Hash())
			}
			get.requireReply(t, "/get/0x01", http.StatusOK, "") // A server confirms the network file once.
			synctest.Wait()
			cluster.ReplyBytes.Store(0)
			var violation error
			for _, changeNetwork := range []func(){
				func() {},
				func() { cluster.CertifyHeader(signed) },
				func() { cluster.PruneThrough(1) },
				func() { cluster.SetFault(retrievaltest.FaultCrashed, cluster.Servers...) },
			} {
				changeNetwork()
				violation = errors.Join(violation, get.checkEmpty(path))
			}
			if replyBytes := cluster.ReplyBytes.Load(); replyBytes != 0 {
				violation = errors.Join(violation, fmt.Errorf("servers sent %d bytes, expected an offline decision", replyBytes))
			}
			if test.isLegacy && !test.hasHash {
				knownissuetest.ExpectFailure(t, violation)
			} else if violation != nil {
				t.Errorf("%+v: %v", test, violation)
			}
		})
	}
}

func TestFirstLegacyCommitmentsFollowThePinnedList(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	listed := formatLegacyPath(1, cluster.AddBlock(1, []byte("listed")).Hash())
	unlistedHash := cluster.AddBlock(2, []byte("unlisted")).Hash()
	unlisted := formatLegacyPath(2, unlistedHash)
	absent := []string{formatLegacyPath(1, header.Hash{1}), formatLegacyPath(1, unlistedHash), formatLegacyPath(9, header.Hash{1})}
	content, config := []byte(strings.TrimPrefix(listed, "/get/")+"\n"), HandlerConfig{LegacyCommitmentsFile: filepath.Join(t.TempDir(), "list")}
	requireNoError(t, os.WriteFile(config.LegacyCommitmentsFile, content, 0o600))
	cluster.Network.LegacyCommitments = fmt.Sprintf("%x", sha256.Sum256(content))
	withHash, withoutHash := newClientWithHash(newTestHandler(t, cluster, config)), newGateway(t, cluster, config)

	requireNoError(t, withHash.checkEmpty(unlisted))
	knownissuetest.ExpectFailure(t, withoutHash.checkEmpty(unlisted))
	for _, get := range []getFunc{withHash, withoutHash} {
		get.requireReply(t, listed, http.StatusOK, "listed")
		for _, path := range absent {
			requireNoError(t, get.checkEmpty(path))
		}
	}
	cluster.PruneThrough(2)
	withHash.requireReply(t, listed, http.StatusServiceUnavailable, "")
	withoutHash.requireReply(t, listed, http.StatusServiceUnavailable, "")
	requireNoError(t, withHash.checkEmpty(absent[0]))
	knownissuetest.ExpectFailure(t, withoutHash.checkEmpty(absent[0]))
}

func TestMalformedCommitmentOfAnEarlierEpochIsSkipped(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	path := formatPath(t, cluster, cluster.AddBlock(1, []byte("block")))
	cluster.Network.Epoch = 2
	get := newGateway(t, cluster, HandlerConfig{})
	get.requireReply(t, path+"00", http.StatusOK, "")
	get.requireReply(t, path[:301], http.StatusOK, "")
	get.requireReply(t, path, http.StatusServiceUnavailable, "")
}

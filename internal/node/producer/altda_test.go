package producer

import (
	"net/http"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

func TestPutWithoutRelaysFailsWithAnEmptyBodyAndItsRetryJoins(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		relays := f.Network.ListNodes(roster.RoleRelay)
		for _, fault := range []retrievaltest.Fault{retrievaltest.FaultCrashed, retrievaltest.FaultPaused} {
			f.SetFault(fault, relays...)
			reply := f.sendRequest(newRequest(http.MethodPost, "/put", strings.NewReader("batch")), http.StatusServiceUnavailable).recorder
			if reason := reply.Header().Get("Dasnet-Error"); reply.Body.Len() > 0 || !strings.Contains(reason, "3 of 6 relays") {
				t.Errorf("%s relays: body is %q and reason is %q, expected only a reason that names the relays", fault, reply.Body, reason)
			}
		}
		f.SetFault(retrievaltest.FaultCorrupt, relays[1:]...)
		f.SetFault(retrievaltest.FaultNone, relays[0])
		commitment := f.sendRequest(newRequest(http.MethodPost, "/put", strings.NewReader("batch")), http.StatusOK).recorder.Body.Bytes()
		if certified, err := altda.Verify(f.Network, commitment); err != nil || certified.Height != 1 {
			t.Errorf("commitment has height %d and error %v, expected height 1", certified.Height, err)
		}
	})
}

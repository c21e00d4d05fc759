package producer

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

func TestRunningProducerContinuesAboveARecoveredBlock(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.submitData("first", http.StatusOK, 1)
		time.Sleep(time.Minute)
		f.AddBlock(50, []byte("recovered from light nodes"))
		f.certifiedHeight = 50
		time.Sleep(6 * time.Second)
		f.submitData("second", http.StatusOK, 51)
	})
}

func TestRunningProducerIgnoresAHeightThatOnlyOneRoleReports(t *testing.T) {
	for _, role := range []roster.Role{roster.RoleStorage, roster.RoleRelay} {
		t.Run(role.String(), func(t *testing.T) {
			runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
				f.submitData("first", http.StatusOK, 1)
				time.Sleep(time.Minute)
				f.SetLostHeader(f.AddUncertifiedSquare(1_000_000, f.ExtendData([]byte("above the height limit"))))
				for index, node := range slices.Concat(f.Network.ListNodes(roster.RoleStorage), f.Network.ListNodes(roster.RoleRelay)) {
					if node.Role != role {
						f.SetFault(retrievaltest.FaultOldDisk, f.Servers[index])
					}
				}
				time.Sleep(time.Minute)
				f.submitData("second", http.StatusOK, 2)
			})
		})
	}
}

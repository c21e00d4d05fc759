package transition

import (
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
)

// StatusRoute serves the Status as JSON.
const StatusRoute = "/v1/epochs"

// Membership is a server's relation to the latest epoch.
type Membership string

// The values of Membership.
const (
	// MembershipWaiting means that no epoch lists the server yet.
	MembershipWaiting Membership = "waiting"
	MembershipMember  Membership = "member"
	// MembershipRetiring means that the latest epoch does not list the server, but an earlier one still needs it.
	MembershipRetiring Membership = "retiring"
	// MembershipRetired means that the server may be switched off.
	MembershipRetired Membership = "retired"
)

var errRetired = errors.New("this server is retired and retains no block, so it is safe to switch it off")

// Status describes a server's epochs.
type Status struct {
	Membership Membership `json:"membership"`
	// LatestEpoch begins at FirstHeight. StartedEpoch is the latest one that is known to have certified a block, or the root epoch.
	LatestEpoch   uint32   `json:"latest_epoch"`
	FirstHeight   uint64   `json:"first_height"`
	StartedEpoch  uint32   `json:"started_epoch"`
	RunningEpochs []uint32 `json:"running_epochs"`

	runtimes []*service.Runtime // of RunningEpochs
}

// GetStatus is safe for concurrent use.
func (s *Supervisor) GetStatus() Status { return *s.status.Load() }

// isConnected reports whether the server has links to storage nodes of the latest epoch that include an honest one.
func (s Status) isConnected() bool {
	if !slices.Contains(s.RunningEpochs, s.LatestEpoch) {
		return false
	}
	latest := s.runtimes[len(s.runtimes)-1]
	return latest.Network.CountNodes(roster.RoleStorage, latest.Mesh.IsConnected) > latest.Network.StorageFaultCount()
}

// listUnconnected returns the other members of network to which the server is not connected in that epoch.
func (s Status) listUnconnected(network *roster.Network) (members []roster.Member) {
	index := slices.Index(s.RunningEpochs, network.Epoch)
	for _, node := range network.ListNodes(roster.RoleProducer, roster.RoleStorage, roster.RoleRelay) {
		if index < 0 || node != s.runtimes[index].Self && !s.runtimes[index].Mesh.IsConnected(node) {
			member, _ := network.GetMember(node)
			members = append(members, member)
		}
	}
	return members
}

// publishStatus also selects the Runtime that answers the health routes.
func (s *Supervisor) publishStatus() {
	state, _ := s.host.Chain.GetState()
	latest, progress := state.Chain.Latest(), state.GetProgress()
	status := &Status{LatestEpoch: latest.Epoch, FirstHeight: max(latest.FirstHeight, 1), StartedEpoch: progress.StartedEpoch, RunningEpochs: []uint32{}}
	for _, running := range s.instances {
		status.RunningEpochs, status.runtimes = append(status.RunningEpochs, running.runtime.Network.Epoch), append(status.runtimes, running.runtime)
	}
	var cause error
	switch {
	case s.host.FindKey(latest) != nil:
		status.Membership, cause = MembershipMember, fmt.Errorf("epoch %d has not started on this server", latest.Epoch)
	case len(s.instances) > 0 || s.decidedEpoch < latest.Epoch && len(s.host.ListOwnMembers(state.Chain.Networks())) > 0:
		status.Membership = MembershipRetiring
		cause = fmt.Errorf("epoch %d does not list this server; keep it running until it reports that it is retired", latest.Epoch)
	case len(s.host.ListOwnMembers(state.Chain.Networks())) > 0:
		status.Membership, cause = MembershipRetired, errRetired
	default:
		status.Membership = MembershipWaiting
		cause = fmt.Errorf("%s key with identity_key %x is not in network %q; waiting for a link that adds it", s.host.Role, s.host.Key.IdentityKey(), latest.Name)
	}
	if active := s.selectActive(progress); active != nil {
		s.host.SetActive(active.runtime)
	} else {
		s.host.SetInactive(cause)
	}
	if previous := s.status.Swap(status); status.Membership != MembershipMember && (previous == nil || previous.Membership != status.Membership) {
		s.host.Logger.Warn(cause.Error(), "membership", status.Membership, "http", s.host.HTTPAddress)
	}
}

func (s *Supervisor) serveStatus() {
	s.host.Mux.HandleFunc("GET "+StatusRoute, func(writer http.ResponseWriter, _ *http.Request) {
		service.WriteJSON(writer, http.StatusOK, s.GetStatus())
	})
	registerGauge := func(name, help string, labels prometheus.Labels, getValue func(Status) float64) {
		options := prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}
		promauto.With(s.host.Metrics).NewGaugeFunc(options, func() float64 { return getValue(s.GetStatus()) })
	}
	registerGauge("dasnet_epoch_latest", "Latest epoch whose link this server knows.", nil,
		func(status Status) float64 { return float64(status.LatestEpoch) })
	registerGauge("dasnet_epoch_started", "Latest epoch that is known to have certified a block, or the first one.", nil,
		func(status Status) float64 { return float64(status.StartedEpoch) })
	registerGauge("dasnet_epochs_running", "Epochs in which this server runs.", nil,
		func(status Status) float64 { return float64(len(status.RunningEpochs)) })
	for _, membership := range []Membership{MembershipWaiting, MembershipMember, MembershipRetiring, MembershipRetired} {
		registerGauge("dasnet_membership", "1 for this server's state. A retired server is safe to switch off.", prometheus.Labels{"state": string(membership)},
			func(status Status) float64 {
				if status.Membership == membership {
					return 1
				}
				return 0
			})
	}
}

package service

import (
	"runtime"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/baltra/dasnet/internal/base/buildinfo"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

func registerBuildInfo(registry *prometheus.Registry) {
	promauto.With(registry).NewGauge(prometheus.GaugeOpts{
		Name: "dasnet_build_info", Help: "Always 1. The labels identify the program.",
		ConstLabels: prometheus.Labels{"version": buildinfo.GetVersion(), "go_version": runtime.Version()},
	}).Set(1)
}

func registerDropCounter(registry *prometheus.Registry) *prometheus.CounterVec {
	return promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
		Name: "dasnet_dropped_total", Help: "Messages, requests and connections dropped, by reason.",
	}, []string{"reason"})
}

func registerStageHistogram(registry *prometheus.Registry) *prometheus.HistogramVec {
	return promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
		Name: "dasnet_stage_seconds", Help: "Duration of each processing stage of a block.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
	}, []string{"stage"})
}

func registerMeshMetrics(registry *prometheus.Registry, mesh ManagedMesh) {
	factory := promauto.With(registry)
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "dasnet_mesh_sent_bytes_total", Help: "Bytes sent on server links."},
		func() float64 { return float64(mesh.GetStatistics().SentBytes) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "dasnet_mesh_received_bytes_total", Help: "Bytes received on server links."},
		func() float64 { return float64(mesh.GetStatistics().ReceivedBytes) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "dasnet_mesh_queued_bytes", Help: "Bytes waiting in the send queues to roster members."},
		func() float64 { return float64(mesh.GetStatistics().QueuedBytes) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "dasnet_pacing_bytes_per_second", Help: "Limit of bulk writes after packet losses; 0 if there is none."},
		func() float64 { return mesh.GetStatistics().Pacer.GetRate() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "dasnet_mesh_links", Help: "Roster members with an open link."},
		func() float64 { return float64(mesh.GetStatistics().MemberLinkCount) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "dasnet_mesh_anonymous_links", Help: "Open links of anonymous readers."},
		func() float64 { return float64(mesh.GetStatistics().AnonymousLinkCount) })
}

func registerQuorumMargins(registry *prometheus.Registry, network *roster.Network, mesh ManagedMesh) {
	isReachable := func(node roster.NodeID) bool { return node == mesh.Self() || mesh.IsConnected(node) }
	for role, quorum := range map[roster.Role]int{roster.RoleStorage: network.Quorum(), roster.RoleRelay: network.RelayQuorum()} {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
			Name:        "dasnet_quorum_margin",
			Help:        "Voting members of a role that this server reaches, including itself, minus the votes that a certificate needs.",
			ConstLabels: prometheus.Labels{"quorum": role.String()},
		}, func() float64 { return float64(network.CountNodes(role, network.SelectVoters(isReachable)) - quorum) })
	}
}

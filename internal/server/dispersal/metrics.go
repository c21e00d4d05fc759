package dispersal

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/baltra/dasnet/internal/server/dispersalproto"
)

type metrics struct {
	jointCertificates prometheus.Counter
}

func (r *Replica) registerMetrics() {
	factory := promauto.With(r.runtime.Metrics)
	r.metrics = metrics{

		jointCertificates: factory.NewCounter(prometheus.CounterOpts{
			Name: "dasnet_joint_certificates_total", Help: "Joint certificates added to the ledger.",
		}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "dasnet_ledger_head", Help: "Highest certified height."},
		func() float64 { return float64(r.ledger.Head()) })
	factory.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "dasnet_ledger_unsynced_heights", Help: "Old heights whose headers the server has yet to compare with its peers."},
		func() float64 { return float64(r.CountUnsyncedHeights()) })
	factory.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "dasnet_ledger_joint_head", Help: "Highest height with a joint certificate."},
		func() float64 { return float64(r.ledger.JointHead()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "dasnet_blocks_without_joint_certificate",
		Help: "Blocks of the newest 1,024 heights that have only a storage certificate.",
	}, r.countBlocksWithoutJointCertificate)
	for _, reason := range []string{"block_rate_limit", "header_rate_limit"} {
		r.runtime.InitializeDropCount(reason)
	}
}

func (r *Replica) countBlocksWithoutJointCertificate() (count float64) {
	const heightCount = 1024
	head := r.ledger.Head()
	for _, summary := range r.ledger.ListSummaries(head-min(head, heightCount)+1, head, dispersalproto.MaxInventoryCount) {
		if summary.Flags.NeedsJointCertificate() {
			count++
		}
	}
	return count
}

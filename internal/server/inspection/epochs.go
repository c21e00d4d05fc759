package inspection

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
)

// NewEpochInspector returns an Inspector of network, which is an epoch of the chain of fetcher.
func NewEpochInspector(fetcher *retrieval.ChainFetcher, network *roster.Network) *Inspector {
	return &Inspector{network: network, fetcher: fetcher.GetFetcher(network), chain: fetcher.Chain.Get()}
}

// AuditEpochs is Inspector.AuditStorage for each epoch that may retain a block, with blockCount blocks of each.
func AuditEpochs(ctx context.Context, fetcher *retrieval.ChainFetcher, blockCount int) (AuditReport, error) {
	networks := fetcher.ListRetainedEpochs()
	merged, errs := AuditReport{Heights: []uint64{}}, make([]error, len(networks))
	for _, report := range mapConcurrently(networks, len(networks), func(network *roster.Network) AuditReport {
		report, err := NewEpochInspector(fetcher, network).AuditStorage(ctx, blockCount)
		if err != nil && len(networks) > 1 {
			err = fmt.Errorf("epoch %d: %w", network.Epoch, err)
		}
		errs[slices.Index(networks, network)] = err
		return report
	}) {
		merged.Heights, merged.Nodes = append(merged.Heights, report.Heights...), append(merged.Nodes, report.Nodes...)
	}
	return merged, errors.Join(errs...)
}

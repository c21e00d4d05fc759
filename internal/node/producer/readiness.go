package producer

import (
	"context"

	"github.com/baltra/dasnet/internal/base/timing"
)

// pollReadiness keeps a started producer ready while it is linked to a quorum of
// storage nodes. Any two quorums intersect, so a replaced process is not ready.
func (p *producer) pollReadiness(ctx context.Context) {
	for timing.Sleep(ctx, retryPollInterval) {
		cause := p.checkStorageQuorum(p.runtime.Mesh.IsConnected)
		p.runtime.SetUnreadyCause(cause)
		p.runtime.SetReady(cause == nil)
	}
}

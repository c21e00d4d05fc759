package retrieval

import (
	"context"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	minJointPollInterval = 5 * time.Millisecond
	// jointPollReplyCount is the number of relays whose empty replies end one poll.
	jointPollReplyCount = 2
)

// WaitForJointCertificate polls random relays until one returns a valid joint certificate
// of the header with the given hash. Its only error is that of ctx.
func (f *Fetcher) WaitForJointCertificate(ctx context.Context, hash header.Hash) (header.Certificate, error) {
	relays := *f
	relays.nodes = slices.DeleteFunc(slices.Clone(f.nodes), func(node roster.NodeID) bool { return node.Role != roster.RoleRelay })
	for interval := minJointPollInterval; ; interval = min(interval*5/4, followInterval) {
		var joint header.Certificate
		replyCount := 0
		// A failed poll is equivalent to an empty one.
		_ = relays.runQuery(ctx, query{
			request:      request{kind: KindGetJointCertificate, hash: hash},
			maxReplySize: header.MaxJointCertificateSize,
			initialCount: jointPollReplyCount,
			handleReply: func(_ roster.NodeID, reply []byte) (bool, error) {
				if len(reply) == 0 {
					replyCount++
					return replyCount == jointPollReplyCount, nil
				}
				if err := header.Certificate(reply).VerifyJoint(f.network, hash); err != nil {
					return false, err
				}
				joint = reply
				return true, nil
			},
		})
		if joint != nil {
			return joint, nil
		}
		if !timing.Sleep(ctx, interval) {
			return nil, ctx.Err()
		}
	}
}

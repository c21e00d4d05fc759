package dispersal

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// maxMissedRenewalCount bounds the queue of one relay. Further renewals are not repeated.
	maxMissedRenewalCount = 256
	renewalRetryInterval  = time.Second
)

// missedRenewal is the witness request of a late receipt that a relay has not answered.
type missedRenewal struct {
	payload []byte
	expiry  time.Time // the end of the retention that the receipt promises
}

// renewalQueues has a queue for each relay. The map is never modified.
type renewalQueues map[roster.NodeID]chan missedRenewal

func newRenewalQueues(network *roster.Network) renewalQueues {
	queues := renewalQueues{}
	for _, relay := range network.ListNodes(roster.RoleRelay) {
		queues[relay] = make(chan missedRenewal, maxMissedRenewalCount)
	}
	return queues
}

func (q renewalQueues) addRenewal(relay roster.NodeID, renewal missedRenewal) {
	select {
	case q[relay] <- renewal:
	default:
	}
}

// RepeatMissedRenewals sends each relay the renewals that it has missed, until ctx ends. A receipt waits
// only for storage nodes, and a relay without the renewal would report the block as pruned too early.
func (s *Sender) RepeatMissedRenewals(ctx context.Context) error {
	var workers sync.WaitGroup
	for relay, queue := range s.missedRenewals {
		workers.Go(func() {
			for ctx.Err() == nil {
				select {
				case <-ctx.Done():
				case renewal := <-queue:
					if time.Now().Before(renewal.expiry) && !s.sendRenewal(ctx, relay, renewal.payload) {
						s.missedRenewals.addRenewal(relay, renewal)
						timing.Sleep(ctx, renewalRetryInterval)
					}
				}
			}
		})
	}
	workers.Wait()
	return nil
}

// sendRenewal reports whether relay gave a final answer. A refusal is one: the relay has pruned
// the record, or has none yet and starts a full window when it gets it.
func (s *Sender) sendRenewal(ctx context.Context, relay roster.NodeID, payload []byte) bool {
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	_, err := s.runtime.Mesh.Request(ctx, relay, KindWitnessHeader, payload, incarnationSize)
	remote, isRemote := errors.AsType[*transport.RemoteError](err)
	return err == nil || isRemote && !strings.HasSuffix(remote.Message, errRenewalRateLimit.Error())
}

package adversary

import (
	"context"
	"path/filepath"
	"strconv"

	"github.com/baltra/dasnet/internal/devnet/adversary/linkability"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/node/relay"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/transition"
)

// FollowsEpochs reports whether the malicious server node needs RunHost: a producer, or a relay that
// only records, in a timeline with transitions. Any other stays in the first epoch, and counts as failed in later ones.
func FollowsEpochs(timeline *scenario.Timeline, node scenario.Node) bool {
	isRecorder := node.Role == scenario.RoleRelay && !isColluding(timeline, plan.ToNodeID(node))
	return len(timeline.Transitions) > 0 && (node.Role == scenario.RoleProducer || isRecorder)
}

// RunHost is RunServer for each epoch that lists host.
func RunHost(ctx context.Context, host *service.Host, config Config) error {
	if host.Role == roster.RoleProducer {
		return transition.Run(ctx, host, func(runtime *service.Runtime) ([]service.Task, error) {
			epochConfig := config
			epochConfig.Timeline = config.Timeline.ViewEpoch(runtime.Network.Epoch)
			return startProducer(runtime, epochConfig), nil
		})
	}
	port, err := relay.NewPort(host, config.Relay)
	if err != nil {
		return err
	}
	return transition.Run(ctx, host, func(runtime *service.Runtime) ([]service.Task, error) {
		return linkability.StartRelay(port, runtime, filepath.Join(config.LogDirectory, strconv.Itoa(int(runtime.Network.Epoch))))
	}, port.Run)
}

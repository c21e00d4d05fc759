// Package server runs a devnet server that the plain producer, storage and relay
// commands cannot be: a malicious one, or one with emulated links or clock.
package server

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/devnet/adversary"
	"github.com/baltra/dasnet/internal/devnet/conditions"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/node/producer"
	"github.com/baltra/dasnet/internal/node/relay"
	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
)

// Config holds the parameters of one server. Its key determines its role.
type Config struct {
	Service          service.Config
	Plan             *plan.Plan
	HistoryDirectory string
	Relay            relay.Options
}

// Run runs the server until ctx ends.
func Run(ctx context.Context, config Config) error {
	node, err := config.Plan.FindServer(config.Service.Key.IdentityKey())
	if err != nil {
		return err
	}
	if !conditions.AffectsServer(config.Plan.Timeline, node) {
		return runRole(ctx, config, node)
	}
	injector := conditions.NewPlanInjector(config.Plan, config.Service.Network, node)
	endpoint := injector.GetEndpoint(node)
	config.Service.Dial, config.Service.WrapListener, config.Service.Now = endpoint.WrapDial(nil), endpoint.WrapListener, endpoint.Now
	followEvents, err := config.Plan.ReplayEvents(plan.GetStartPath(config.HistoryDirectory), injector.Apply)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return followEvents(ctx) })
	group.Go(func() error { return runRole(ctx, config, node) })
	return group.Wait()
}

func runRole(ctx context.Context, config Config, node scenario.Node) error {
	role := config.Service.Key.Role
	if config.Plan.Timeline.IsMalicious(node) {
		return runAdversary(ctx, config, node)
	}
	host, err := service.OpenHost(config.Service, role)
	if err != nil {
		return err
	}
	defer host.Close()
	switch role {
	case roster.RoleProducer:
		tokenPath, tenantsPath := config.Plan.GetTokenPaths()
		return producer.RunHost(ctx, host, producer.Options{TokenFile: tokenPath, TenantsFile: tenantsPath})
	case roster.RoleStorage:
		return storage.RunHost(ctx, host, storage.Options{})
	}
	return relay.RunHost(ctx, host, config.Relay)
}

func runAdversary(ctx context.Context, config Config, node scenario.Node) (err error) {
	knowledge := adversary.Config{
		Timeline:     config.Plan.Timeline,
		StartPath:    plan.GetStartPath(config.HistoryDirectory),
		LogDirectory: config.Service.DataDirectory + ".observations",
		Relay:        config.Relay,
	}
	if node.Role == scenario.RoleProducer {
		if knowledge.History, err = config.Plan.OpenHistory(config.HistoryDirectory, config.Plan.ProducerHost, node.String()); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, knowledge.History.Close()) }()
	}
	if adversary.FollowsEpochs(config.Plan.Timeline, node) {
		host, err := service.OpenHost(config.Service, config.Service.Key.Role)
		if err != nil {
			return err
		}
		defer host.Close()
		return adversary.RunHost(ctx, host, knowledge)
	}
	runtime, err := service.Open(config.Service, config.Service.Key.Role)
	if err != nil {
		return err
	}
	defer runtime.Close()
	return adversary.RunServer(ctx, runtime, knowledge)
}

package server

import (
	"context"

	"github.com/baltra/dasnet/internal/devnet/conditions"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/node/gateway"
	"github.com/baltra/dasnet/internal/server/service"
)

// RunGateway runs a gateway whose links to the servers have the delays of its region and of their groups. No event affects them.
func RunGateway(ctx context.Context, config service.Config, run *plan.Plan, gatewayIndex int) error {
	node := scenario.Node{Role: scenario.RoleGateway, Index: gatewayIndex}
	config.Dial = conditions.NewPlanInjector(run, config.Network, node).GetEndpoint(node).WrapDial(nil)
	service.LimitMemory()
	return gateway.Run(ctx, config, gateway.Options{CacheBytes: gateway.DefaultCacheBytes})
}

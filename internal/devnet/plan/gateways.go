package plan

import "github.com/baltra/dasnet/internal/devnet/scenario"

// RoleFollower marks the hosts that run the gateways' followers. Without any, they run on their gateway's host.
const RoleFollower scenario.Role = "follower"

// Gateway is a gateway process, and the host whose runner has its followers.
type Gateway struct {
	Index        int    `json:"index"`
	HTTPPort     int    `json:"http_port"`
	FollowerHost string `json:"follower_host"`
}

// GetGatewayAddresses returns the address that gateway binds, and the one that its followers dial.
func (host Host) GetGatewayAddresses(gateway Gateway) (listenAddress, dialAddress string) {
	if gateway.FollowerHost == host.Name {
		address := JoinAddress(LoopbackAddress, gateway.HTTPPort)
		return address, address
	}
	return host.GetListenAddress(gateway.HTTPPort), JoinAddress(host.Address, gateway.HTTPPort)
}

// assignGateways uses readerHost if hosts is empty.
func (plan *Plan) assignGateways(hosts, followerHosts []*Host, readerHost *Host) {
	if len(hosts) == 0 {
		hosts = []*Host{readerHost}
	}
	if len(followerHosts) == 0 {
		followerHosts = hosts
	}
	for index := range plan.Timeline.Network.GatewayCount {
		host := hosts[index%len(hosts)]
		host.Gateways = append(host.Gateways, Gateway{Index: index, FollowerHost: followerHosts[index%len(followerHosts)].Name})
	}
}

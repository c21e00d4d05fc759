package inspection

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

const (
	lightProbeTimeout    = 5 * time.Second
	firstLightProbeDelay = 15 * time.Second
	lightProbeInterval   = time.Minute
)

// ProbeLightURL connects to a relay as a light node does, with TLS and the relay's link key, and disconnects. A nil dial selects TCP.
func ProbeLightURL(ctx context.Context, network *roster.Network, relayIndex int, dial lightlink.DialFunc) error {
	ctx, cancel := context.WithTimeout(ctx, lightProbeTimeout)
	defer cancel()
	connection, err := lightlink.Dial(ctx, network, relayIndex, dial)
	if err == nil {
		_ = connection.Close()
	}
	return err
}

// RunLightProbe exports whether a relay reaches its own light URL, until ctx ends.
func RunLightProbe(ctx context.Context, host *service.Host) {
	gauges := promauto.With(host.Metrics).NewGaugeVec(prometheus.GaugeOpts{
		Name: "dasnet_relay_light_url_reachable", Help: "1 if the relay could connect to its own light URL as a light node does, otherwise 0.",
	}, []string{"url"})
	for delay := firstLightProbeDelay; timing.Sleep(ctx, delay); delay = lightProbeInterval {
		chain, _ := host.Chain.Get()
		network := chain.Latest()
		key := host.FindKey(network)
		if key == nil {
			gauges.Reset()
			continue
		}
		self, _ := network.FindNode(key.IdentityKey())
		url, value := network.Relays[self.Index].LightURL, 1.0
		if err := ProbeLightURL(ctx, network, self.Index, nil); err != nil && !errors.As(err, new(*lightlink.BusyError)) && ctx.Err() == nil {
			host.Logger.Warn("cannot connect to this relay's light URL", "url", url, "error", err)
			value = 0
		}
		gauges.Reset()
		gauges.WithLabelValues(url).Set(value)
	}
}

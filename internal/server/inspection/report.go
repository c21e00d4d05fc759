package inspection

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/baltra/dasnet/internal/base/tomlfile"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	reportVersion = 2
	maxReportSize = 2048
)

// Parameters are the values of a member's network file that operators may change node by node.
type Parameters struct {
	MaxBlockSize      tomlfile.Size     `json:"max_block_size"`
	Retention         tomlfile.Duration `json:"retention"`
	MinBlockInterval  tomlfile.Duration `json:"min_block_interval"`
	BurstBlockCount   int               `json:"burst_block_count"`
	MaxBytesPerSecond tomlfile.Size     `json:"max_bytes_per_second"`
	BurstSize         tomlfile.Size     `json:"burst_size"`
}

func getParameters(network *roster.Network) Parameters {
	return Parameters{
		tomlfile.Size(network.MaxBlockSize), tomlfile.Duration(network.Retention), tomlfile.Duration(network.MinBlockInterval),
		network.BurstBlockCount, tomlfile.Size(network.MaxBytesPerSecond), tomlfile.Size(network.BurstSize),
	}
}

// ListDifferences returns the name and the value of each parameter of p that differs from that of other.
func (p Parameters) ListDifferences(other Parameters) (differences []string) {
	listValues := func(p Parameters) []any {
		return []any{p.MaxBlockSize, p.Retention, p.MinBlockInterval, p.BurstBlockCount, p.MaxBytesPerSecond, p.BurstSize}
	}
	for index, name := range []string{"max_block_size", "retention", "min_block_interval", "burst_block_count", "max_bytes_per_second", "burst_size"} {
		if value := listValues(p)[index]; value != listValues(other)[index] {
			differences = append(differences, fmt.Sprint(name, " ", value))
		}
	}
	return differences
}

// Report is what every member says about itself.
type Report struct {
	IsReady      bool   `json:"ready"`
	Version      string `json:"version"`
	Head         uint64 `json:"head"`
	PrunedHeight uint64 `json:"pruned_height"`
	// LatestEpoch is the latest one whose link the member knows.
	LatestEpoch uint32     `json:"latest_epoch"`
	Parameters  Parameters `json:"parameters,omitzero"`
}

// RoleReport is what a producer or a storage node adds to its Report.
type RoleReport struct {
	// ProducerState is "active", "standby" or "waiting".
	ProducerState string `json:"producer_state,omitempty"`
	// RepairBacklog counts the blocks whose custody shards are missing, and RepairedCount those restored since the start, in all epochs.
	RepairBacklog int    `json:"repair_backlog,omitzero"`
	RepairedCount uint64 `json:"repaired_blocks,omitzero"`
}

// ServeStatus answers status requests, and exports the parameters as metrics. getHeights returns the highest certified and pruned heights.
func ServeStatus(runtime *service.Runtime, getHeights func() (head, prunedHeight uint64)) {
	network := runtime.Network
	serveJSON(runtime.Mesh, kindGetStatus, func() Report {
		head, prunedHeight := getHeights()
		return Report{runtime.IsReady(), runtime.Version, head, prunedHeight, runtime.Chain.GetProgress().LatestEpoch, getParameters(network)}
	})
	gauges := promauto.With(runtime.Metrics).NewGaugeVec(prometheus.GaugeOpts{
		Name: "dasnet_network_parameter", Help: "Limits of this server's epoch, in bytes, seconds or blocks.",
	}, []string{"name"})
	for name, value := range map[string]float64{
		"max_block_size": float64(network.MaxBlockSize), "retention": network.Retention.Seconds(), "min_block_interval": network.MinBlockInterval.Seconds(),
		"burst_block_count": float64(network.BurstBlockCount), "max_bytes_per_second": float64(network.MaxBytesPerSecond), "burst_size": float64(network.BurstSize),
	} {
		gauges.WithLabelValues(name).Set(value)
	}
}

// ServeRoleStatus answers the status requests of a role.
func ServeRoleStatus(mesh transport.Mesh, getReport func() RoleReport) {
	serveJSON(mesh, kindGetRoleStatus, getReport)
}

func serveJSON[Reply any](mesh transport.Mesh, kind transport.Kind, getReply func() Reply) {
	mesh.HandleRequest(kind, transport.RequestOptions{MaxSize: 1, Public: true}, func(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
		reader := wire.NewReader(payload)
		if reader.ExpectVersion(reportVersion); reader.Finish() != nil {
			return nil, reader.Err()
		}
		return json.Marshal(getReply())
	})
}

// FetchReport asks member for its Report.
func FetchReport(ctx context.Context, requester transport.Requester, member roster.NodeID) (Report, error) {
	report, err := fetchJSON[Report](ctx, requester, member, kindGetStatus)
	report.Version = sanitizeText(report.Version)
	return report, err
}

func fetchJSON[Reply any](ctx context.Context, requester transport.Requester, member roster.NodeID, kind transport.Kind) (reply Reply, err error) {
	content, err := requester.Request(ctx, member, kind, []byte{reportVersion}, maxReportSize)
	if err == nil {
		err = json.Unmarshal(content, &reply)
	}
	return reply, err
}

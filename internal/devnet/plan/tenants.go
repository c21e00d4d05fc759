package plan

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

// OperatorName stands for the operator in DeriveToken. No tenant can have this name.
const OperatorName = "/operator"

// DeriveToken returns the bearer token of a tenant, or that of the operator of a plan with tenants.
func (plan *Plan) DeriveToken(name string) string {
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "dasnet devnet token %s %s", plan.LightSeed, name)))
}

// GetTokenPaths returns the producers' --token-file and --tenants-file, which are empty in a plan without tenants.
func (plan *Plan) GetTokenPaths() (tokenPath, tenantsPath string) {
	if len(plan.Timeline.Tenants) == 0 {
		return "", ""
	}
	return filepath.Join(plan.GetKeyDirectory(), "operator.token"), filepath.Join(plan.GetKeyDirectory(), "tenants.toml")
}

func (plan *Plan) writeTokenFiles() error {
	tokenPath, tenantsPath := plan.GetTokenPaths()
	if tenantsPath == "" {
		return nil
	}
	var content []byte
	for _, tenant := range plan.Timeline.Tenants {
		content = fmt.Appendf(content, "[[tenant]]\nname = %q\ntokens = [%q]\nnamespaces = [%[1]q]\n", tenant.Name, plan.DeriveToken(tenant.Name))
		if bytesPerSecond, burstSize := plan.Timeline.GetQuota(tenant); bytesPerSecond > 0 {
			content = fmt.Appendf(content, "bytes_per_second = %d\nburst_size = %d\n", bytesPerSecond, burstSize)
		}
	}
	return errors.Join(atomicfile.Write(tokenPath, []byte(plan.DeriveToken(OperatorName)), 0o600), atomicfile.Write(tenantsPath, content, 0o600))
}

// fitTenantLimits admits one block of the block size per interval, so that the tenants' shares are fractions of the
// network's capacity. The burst is three such blocks, or twice the largest block.
func fitTenantLimits(timeline *scenario.Timeline) roster.Parameters {
	capacity, interval := timeline.GetTenantCapacity(), time.Duration(timeline.Network.Interval)
	maxBlockSize := min(capacity*3/2, square.MaxBlockLength)
	for _, block := range timeline.Blocks {
		maxBlockSize = max(maxBlockSize, block.Size)
	}
	return roster.Parameters{
		MaxBlockSize: maxBlockSize, MinBlockInterval: interval, BurstBlockCount: 3,
		MaxBytesPerSecond: int64(max(1, float64(capacity)/interval.Seconds())), BurstSize: int64(max(3*capacity, 2*maxBlockSize)),
	}
}

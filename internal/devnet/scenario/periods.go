package scenario

import (
	"cmp"
	"errors"

	"github.com/baltra/dasnet/internal/devnet/history"
)

// Period is a [[period]] table: consecutive intervals in which the tenants submit Scale times their blobs.
// Its label and limits apply to the blocks that are sealed in it.
type Period struct {
	IntervalCount int                 `toml:"intervals" json:"intervals"`
	Scale         Fraction            `toml:"scale" json:"scale"`
	Label         string              `toml:"label" json:"label"`
	VerdictP99    Duration            `toml:"verdict_p99" json:"verdict_p99,omitempty"`
	Counts        history.CountLimits `toml:"counts" json:"counts,omitempty"`
}

func (timeline *Timeline) addPeriod(period Period) error {
	period.Scale, period.Label = cmp.Or(period.Scale, 1), cmp.Or(period.Label, BehaviorHonest)
	if len(timeline.Periods) == 0 {
		timeline.TenantIntervalCount = 0
	}
	if err := errors.Join(
		checkRange("intervals", period.IntervalCount, 1, maxItemCount-timeline.TenantIntervalCount), checkRange("scale", period.Scale, 0.01, 10),
		checkDuration("verdict_p99", period.VerdictP99), checkCountLimits(period.Counts),
	); err != nil {
		return err
	}
	if limit := timeline.Limits.VerdictP99; limit != nil && *limit == 0 {
		period.VerdictP99 = 0
	}
	timeline.Periods = append(timeline.Periods, period)
	timeline.TenantIntervalCount += period.IntervalCount
	return nil
}

// GetPeriod returns the period that contains at. The last one never ends.
func (timeline *Timeline) GetPeriod(at Duration) Period {
	period := Period{Scale: 1, Label: BehaviorHonest}
	for _, period = range timeline.Periods {
		if at -= Duration(period.IntervalCount) * timeline.Network.Interval; at < 0 {
			break
		}
	}
	return period
}

package follower

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/sampler"
	"github.com/baltra/dasnet/internal/sampler/step"
)

const (
	trustKey, trustVersion = "trust", 1
	// The stored confirmation lags by at most the trust period over trustWriteDivisor.
	trustWriteDivisor = 64
	// minClockYear is above the year that a device without a real-time clock shows until it has synchronized.
	minClockYear = 1990
)

// trustState bounds for how long the node relies on its latest epoch. Members that have since retired still have
// their keys, with which they could certify further blocks or another link, and nothing proves their retirement.
type trustState struct {
	// confirmedAt is when the latest epoch was last known to have no link. It is zero while the wall clock is unset.
	confirmedAt, storedAt time.Time
}

// loadTrust treats a file that is newer than the store, or a damaged value, like a first start.
func (f *Follower) loadTrust() {
	value, _ := f.config.Store.Get(trustKey)
	reader := wire.NewCheckedReader(value)
	reader.ExpectVersion(trustVersion)
	storedEpoch, storedAt := reader.ReadUint32(), time.Unix(int64(reader.ReadUint64()), 0)
	isValid := reader.Finish() == nil
	if fileEpoch := f.chain.Root().Epoch + uint32(len(f.chain.Root().EncodedLinks)); isValid && (storedEpoch >= fileEpoch || !f.config.CheckedAt.IsZero()) {
		f.trust.storedAt = storedAt
	}
	f.trust.confirmedAt = step.SelectLater(step.SelectLater(f.trust.confirmedAt, f.trust.storedAt), f.config.CheckedAt.Round(0))
}

// hasTrustPeriod is false for a network whose members can never change.
func (f *Follower) hasTrustPeriod() bool { return f.canFollowLinks() }

func (f *Follower) isTrustExpired() bool {
	return f.hasTrustPeriod() && !f.trust.confirmedAt.IsZero() && f.config.WallClock().Sub(f.trust.confirmedAt) > f.config.TrustPeriod
}

// renewTrust relies on the connections including an honest relay, whose greeting would have announced a link.
func (f *Follower) renewTrust() {
	if !f.hasTrustPeriod() {
		return
	}
	trust, latest, wallTime := &f.trust, f.getLatest(), f.config.WallClock().Round(0)
	interval := f.config.TrustPeriod / trustWriteDivisor
	// A clock that is behind must not shorten the trust. One that was far ahead must not prolong it.
	isDue := wallTime.Sub(trust.storedAt) > interval || trust.storedAt.Sub(wallTime) > f.config.TrustPeriod
	if !isDue || wallTime.Year() < minClockYear {
		return
	}
	if trust.confirmedAt.IsZero() || latest.endHeight == 0 && latest.sampler.HasHonestConnection() {
		trust.confirmedAt, trust.storedAt = wallTime, wallTime
		value := binary.BigEndian.AppendUint32([]byte{trustVersion}, latest.network.Epoch)
		value = wire.AppendChecksum(binary.BigEndian.AppendUint64(value, uint64(wallTime.Unix())))
		f.output.Writes = append(f.output.Writes, sampler.Write{Key: trustKey, Value: value})
	}
}

func (f *Follower) newTrustError() error {
	return fmt.Errorf("update required: epoch %d was last known to be current on %s, which is beyond the trust period of %v by this device's clock; "+
		"start the node with a current network file and the time at which that file was checked",
		f.chain.Latest().Epoch, f.trust.confirmedAt.UTC().Format(time.DateOnly), f.config.TrustPeriod)
}

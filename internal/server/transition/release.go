package transition

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/server/service"
)

// maxEvidenceDuration is how long a closed epoch without blocks still serves the evidence against its last headers.
const maxEvidenceDuration = 10 * time.Minute

// isExpired reports whether the epoch is closed, and neither this server nor a reachable peer retains one of its blocks.
func (i *instance) isExpired() bool {
	epoch := &i.runtime.Epoch
	if !epoch.IsClosed() {
		return false
	}
	havePeersFinished := i.runtime.IsReleasedByPeers() || epoch.IsClosedFor(service.GetMaxEpochRetention(i.runtime.Network))
	if epoch.GetRetention == nil {
		return havePeersFinished
	}
	held := epoch.GetRetention()
	return !held.HasBlocks && (havePeersFinished || held.IsCaughtUp && epoch.IsClosedFor(min(i.runtime.Network.Retention, maxEvidenceDuration)))
}

// releaseIfExpired stops an expired instance and deletes its data. Without the marker, the next start only repeats that.
func (s *Supervisor) releaseIfExpired(running *instance) (isReleased bool) {
	if !running.isExpired() {
		return false
	}
	running.stop()
	runtime, markerPath := running.runtime, s.host.GetReleaseMarkerPath(running.runtime.Network)
	paths := runtime.Epoch.DataPaths
	if runtime.DataDirectory != s.host.DataDirectory {
		paths = []string{runtime.DataDirectory}
	}
	err := os.MkdirAll(filepath.Dir(markerPath), 0o700)
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	if err == nil {
		err = atomicfile.Write(markerPath, nil, 0o600)
	}
	if err != nil {
		s.host.Logger.Warn("cannot delete the data of a released epoch", "epoch", runtime.Network.Epoch, "error", err)
	}
	s.host.Logger.Info("epoch released", "epoch", runtime.Network.Epoch)
	return true
}

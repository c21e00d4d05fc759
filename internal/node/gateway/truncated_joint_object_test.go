package gateway

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/store/archive"
)

func TestObjectTruncatedToTheSizeWithAStorageCertificateIsReplaced(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		block, stored := f.addBlock(1), archive.New(f, f.Network)
		f.runFollower(3 * time.Second)
		files, _ := filepath.Glob(filepath.Join(string(f.Directory), "*", "*", "*"))
		info, err := os.Stat(files[0])
		requireNoError(t, err)
		requireNoError(t, stored.WriteBlock(t.Context(), block, headertest.CertifyJoint(t, f.Network, f.Keys, block.Hash()), []byte(formatBlock(1))))
		_, err = stored.ReadBlock(t.Context(), block)
		requireNoError(t, err)
		requireNoError(t, os.Truncate(files[0], info.Size()))
		f.runFollower(3 * time.Second)
		_, err = stored.ReadBlock(t.Context(), block)
		knownissuetest.ExpectFailure(t, err)
	})
}

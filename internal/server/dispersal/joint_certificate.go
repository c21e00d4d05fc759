package dispersal

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	jointRecordFileName = "joint-certificate-v1"
	// jointRecordHeightStep keeps the producer's next height within the window above its joint certificate.
	jointRecordHeightStep = header.HeightWindow / 4
	jointRecordInterval   = time.Second
	jointRecordTimeout    = 2 * time.Second
)

// loadJointRecord returns the record that RefreshJointCertificate last wrote, or a zero one.
func loadJointRecord(runtime *service.Runtime) (record ledger.Record) {
	content, err := os.ReadFile(filepath.Join(runtime.DataDirectory, jointRecordFileName))
	if err == nil {
		record, err = DecodeRecord(content)
	}
	if network, hash := runtime.Network, record.Header.Hash(); err == nil {
		err = cmp.Or(record.Header.Verify(network), record.Certificate.VerifyStorageOnly(network, hash), record.JointCertificate.VerifyJoint(network, hash))
	}
	if err == nil {
		return record
	}
	if !errors.Is(err, fs.ErrNotExist) {
		runtime.Logger.Warn("ignoring an unreadable joint certificate", "error", err)
	}
	return ledger.Record{}
}

// RefreshJointCertificate keeps the joint certificate of a recent block on disk, until ctx ends. It is sent on
// each new link, because servers that have just learned an old head accept nothing else far above it.
func (s *Sender) RefreshJointCertificate(ctx context.Context) error {
	fetcher := retrieval.NewFetcher(s.runtime.Mesh, s.runtime.Network, retrieval.Options{})
	timing.RunPeriodically(ctx, jointRecordInterval, func() {
		if err := s.updateJointRecord(ctx, fetcher); err != nil {
			s.runtime.Logger.Debug("cannot update the joint certificate", "error", err)
		}
	})
	return nil
}

func (s *Sender) updateJointRecord(ctx context.Context, fetcher *retrieval.Fetcher) (err error) {
	s.mutex.Lock()
	record, storedHeight := s.latest, s.jointRecord.Header.Height
	s.mutex.Unlock()
	if record.Header.Height < storedHeight+jointRecordHeightStep {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, jointRecordTimeout)
	defer cancel()
	if record.JointCertificate, err = fetcher.WaitForJointCertificate(ctx, record.Header.Hash()); err != nil {
		return err
	}
	if err := atomicfile.Write(filepath.Join(s.runtime.DataDirectory, jointRecordFileName), EncodeRecord(record), 0o600); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.jointRecord = record
	return nil
}

package sender

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	jointRecordFileName = "joint-certificate-v1"
	jointTimeFileName   = "joint-certificate-time"
	jointTimeVersion    = 1
	// maxJointRecordLag bounds the age of a joint certificate below the latest height, if blocks are rare.
	maxJointRecordLag = time.Minute
	// jointRecordHeightStep keeps the producer's next height within the window above its joint certificate.
	jointRecordHeightStep = header.HeightWindow / 4
	jointRecordInterval   = time.Second
	jointRecordTimeout    = 2 * time.Second
)

// loadJointRecord returns the record that RefreshJointCertificate last wrote, or a zero one.
func loadJointRecord(runtime *service.Runtime) (record ledger.Record) {
	content, err := os.ReadFile(filepath.Join(runtime.DataDirectory, jointRecordFileName))
	if err == nil {
		record, err = dispersalproto.DecodeRecord(content)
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

// loadJointTime returns when the joint certificate was stored, or the zero time if that is unknown.
func loadJointTime(runtime *service.Runtime) time.Time {
	content, err := os.ReadFile(filepath.Join(runtime.DataDirectory, jointTimeFileName))
	reader := wire.NewCheckedReader(content)
	reader.ExpectVersion(jointTimeVersion)
	if storedAt := time.UnixMilli(int64(reader.ReadUint64())); err == nil && reader.Finish() == nil {
		return storedAt
	}
	return time.Time{}
}

func saveJointTime(runtime *service.Runtime, storedAt time.Time) error {
	content := binary.BigEndian.AppendUint64([]byte{jointTimeVersion}, uint64(storedAt.UnixMilli()))
	return atomicfile.Write(filepath.Join(runtime.DataDirectory, jointTimeFileName), wire.AppendChecksum(content), 0o600)
}

// canSendJointRecordLocked is false if jointRecord would give an empty server an old head, or a pruned block other than latest.
func (s *Sender) canSendJointRecordLocked() bool {
	height, latestHeight := s.jointRecord.Header.Height, s.GetLatestCertificate().Header.Height
	return s.jointRecord.Certificate != nil && height+header.HeightWindow >= latestHeight &&
		(height >= latestHeight || time.Since(s.jointStoredAt) < s.runtime.Network.Retention)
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
	record, storedHeight, age := s.GetLatestCertificate(), s.jointRecord.Header.Height, time.Since(s.jointStoredAt)
	s.mutex.Unlock()
	isOutdated := 0 < storedHeight && storedHeight < record.Header.Height && age > min(maxJointRecordLag, s.runtime.Network.Retention/2)
	if !isOutdated && record.Header.Height < storedHeight+jointRecordHeightStep {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, jointRecordTimeout)
	defer cancel()
	if record.JointCertificate, err = fetcher.WaitForJointCertificate(ctx, record.Header.Hash()); err != nil {
		return err
	}
	if err := atomicfile.Write(filepath.Join(s.runtime.DataDirectory, jointRecordFileName), dispersalproto.EncodeRecord(record), 0o600); err != nil {
		return err
	}
	storedAt := time.Now()
	s.mutex.Lock()
	s.jointRecord, s.jointStoredAt = record, storedAt
	s.mutex.Unlock()
	// A crash or an error here leaves an earlier time, which only makes the record expire sooner.
	return saveJointTime(s.runtime, storedAt)
}

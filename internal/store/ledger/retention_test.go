package ledger

import (
	"path/filepath"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	bolt "go.etcd.io/bbolt"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
)

func TestEachCertificateAndRenewalRestartsTheRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		l := openLedger(t, directory)
		hash, _ := mergeFacts(t, l, 1, 0, FlagHeader)
		joint := newRecord(1, 0, FlagCertified)
		joint.JointCertificate = header.Certificate("joint")
		for _, renew := range []func(){
			func() { mergeFacts(t, l, 1, 0, FlagCertified) },
			func() { _, _, _ = l.Merge(joint, nil) },
			func() { l.RenewRetention(hash) },
		} {
			time.Sleep(retention - time.Minute)
			renew()
			requireNoError(t, l.Close())
			l = openLedger(t, directory)
		}
		time.Sleep(retention - time.Minute)
		record, _ := l.Get(hash)
		requireEqual(t, "flags", record.Flags(), joint.Flags())
		requireEqual(t, "retention in a cache with half the period", l.IsRetained(record, retention/2), false)
		time.Sleep(2 * time.Minute)
		requireEqual(t, "pruned height", l.PrunedHeight(), 1)
	})
}

func TestVerifiedHeaderIsKeptOnlyWhileItCanBeCertified(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := openLedger(t, t.TempDir())
		mergeFacts(t, l, 1, 0, FlagCertified)
		mergeFacts(t, l, 1, 1, FlagVerified)
		pending, flags := mergeFacts(t, l, 2, 0, FlagVerified)
		mergeFacts(t, l, 2+header.HeightWindow, 0, FlagVerified)
		time.Sleep(retention + time.Minute)
		requireEqual(t, "oldest height", l.Oldest(), 2)
		requireEqual(t, "highest height", l.FindHeightBelow(header.MaxHeight), 2)
		record, _ := l.Get(pending)
		requireEqual(t, "flags", record.Flags(), flags)
		requireEqual(t, "expiry", l.IsExpired(record), false)

		mergeFacts(t, l, 3, 0, FlagCertified)
		time.Sleep(retention + time.Minute)
		requireEqual(t, "oldest height after a higher one was pruned", l.Oldest(), 4)
	})
}

func TestHeaderThatArrivesWhileItIsPrunedGetsNoNewRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := openLedger(t, t.TempDir())
		hash, _ := mergeFacts(t, l, 1, 0, FlagCertified)
		for index := range uint64(cachedUpdateCount) { // Height 1 leaves memory.
			mergeFacts(t, l, index+2, 0, FlagHeader)
		}
		requireNoError(t, l.Flush(t.Context()))
		go l.commitUpdates(time.Now().Add(retention))
		for isFound := true; isFound; runtime.Gosched() {
			_, isFound = l.Get(hash)
		}
		requireEqual(t, "refusal of the pruned header", l.IsPruned(1, hash), true)
		synctest.Wait()
	})
}

func TestJointCertificateDoesNotRenewACertifiedRecordOfVersion1(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		storeRecordOfVersion1(t, directory)
		requireNoRenewalByJointCertificate(t, directory)
	})
}

func TestRewrittenRecordOfVersion1IsNotRenewedAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		storeRecordOfVersion1(t, directory)
		l := openLedger(t, directory)
		mergeFacts(t, l, 1, 0, FlagVerified)
		requireNoError(t, l.Close())
		requireNoRenewalByJointCertificate(t, directory)
	})
}

func storeRecordOfVersion1(t *testing.T, directory string) {
	l := openLedger(t, directory)
	hash, _ := mergeFacts(t, l, 1, 0, FlagCertified)
	requireNoError(t, l.Close())
	file, err := bolt.Open(filepath.Join(directory, "ledger.db"), 0o600, nil)
	requireNoError(t, err)
	requireNoError(t, file.Update(func(tx *bolt.Tx) error {
		value := tx.Bucket(recordBucket).Get(hash[:])
		return tx.Bucket(recordBucket).Put(hash[:], wire.AppendChecksum(append([]byte{1}, value[1:len(value)-checksumSize]...)))
	}))
	requireNoError(t, file.Close())
}

func requireNoRenewalByJointCertificate(t *testing.T, directory string) {
	l := openLedger(t, directory)
	time.Sleep(retention - time.Minute)
	joint := newRecord(1, 0, FlagCertified)
	joint.JointCertificate = header.Certificate("joint")
	_, added, _ := l.Merge(joint, nil)
	requireEqual(t, "added flags", added, FlagJointCertified)
	time.Sleep(2 * time.Minute)
	requireEqual(t, "pruned height", l.PrunedHeight(), 1)
}

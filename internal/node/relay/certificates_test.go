package relay

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/voting"
	"github.com/baltra/dasnet/internal/store/ledger"
)

type cacheFixture struct {
	*storagetest.Cluster
	cache *schnorrCache
}

func newCacheFixture(t *testing.T) cacheFixture {
	f := cacheFixture{Cluster: storagetest.NewCluster(t, 6)}
	records, err := ledger.Open(t.TempDir(), ledger.Options{Retention: time.Hour})
	f.RequireNoError(err)
	t.Cleanup(func() { _ = records.Close() })
	f.StartCustomNode(f.Relays[0], func(runtime *service.Runtime) []task {
		f.cache = newSchnorrCache(runtime, records)
		return nil
	})
	return f
}

// storeRecord adds a certified header to the ledger, and also returns its certificate's Schnorr form.
func (f cacheFixture) storeRecord(t *testing.T, height uint64) (ledger.Record, header.Certificate) {
	block := f.NewBlock(height, 0)
	record, _, err := f.cache.ledger.Merge(ledger.Record{Header: block.Header, Certificate: headertest.Certify(t, f.Network, f.Keys, block.Hash)}, nil)
	f.RequireNoError(err)
	return record, headertest.CertifySchnorr(t, f.Network, f.Keys, block.Hash, f.Network.Quorum())
}

func (f cacheFixture) deliverCertificate(hash header.Hash, certificate header.Certificate) error {
	return f.cache.handleCertificate(f.Storage[0], voting.EncodeSchnorrCertificate(hash, certificate))
}

func TestOutboxSelectsCertificateFormWhenWriting(t *testing.T) {
	f := newCacheFixture(t)
	record, schnorrForm := f.storeRecord(t, 1)
	listMessages := func(certificate header.Certificate) []lightproto.Message {
		return []lightproto.Message{
			&lightproto.Announcement{Header: record.Header},
			&lightproto.Announcement{Header: record.Header, Certificate: certificate},
			&lightproto.Certificate{HeaderHash: record.Header.Hash(), Certificate: certificate},
		}
	}
	queue := &outbox{totalSize: new(atomic.Int64), certificates: f.cache}
	for _, certificate := range []header.Certificate{record.Certificate, schnorrForm} {
		var expected []byte
		for index, message := range listMessages(record.Certificate) {
			queue.queueShared(message)
			expected = lightproto.Append(expected, listMessages(certificate)[index])
		}
		if certificate.IsSchnorr() {
			f.RequireNoError(f.deliverCertificate(record.Header.Hash(), certificate))
		}
		if written := queue.appendQueued(nil); !bytes.Equal(written, expected) {
			t.Errorf("wrote %d bytes, expected the %d bytes with certificate version %d", len(written), len(expected), certificate[0])
		}
	}
}

func TestSchnorrCacheKeepsOnlyValidCertificatesOfRecentKnownHeaders(t *testing.T) {
	f := newCacheFixture(t)
	record, valid := f.storeRecord(t, 1)
	hash, unknownHash := record.Header.Hash(), header.Hash{1}
	foreign := headertest.CertifySchnorr(t, f.Network, f.Keys, unknownHash, f.Network.Quorum())
	for _, invalid := range []header.Certificate{nil, foreign, record.Certificate} {
		if f.deliverCertificate(hash, invalid) == nil {
			t.Errorf("certificate %x was accepted", invalid)
		}
	}
	if f.RequireNoError(f.deliverCertificate(unknownHash, foreign)); len(f.cache.entries) != 0 {
		t.Fatalf("%d entries, expected 0", len(f.cache.entries))
	}
	f.RequireNoError(f.deliverCertificate(hash, valid))
	newest, newestCertificate := f.storeRecord(t, schnorrHeightCount+2)
	f.RequireNoError(f.deliverCertificate(newest.Header.Hash(), newestCertificate))
	if f.cache.getCertificate(hash) != nil || len(f.cache.entries) != 1 {
		t.Errorf("%d entries, expected only that of height %d", len(f.cache.entries), newest.Header.Height)
	}
}

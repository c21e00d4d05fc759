package relay

import (
	"bytes"
	"maps"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/voting"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// schnorrHeightCount is the number of heights below the head whose Schnorr certificates are kept.
const schnorrHeightCount = 1024

// schnorrCache holds the verified Schnorr certificates of recent headers in the
// ledger. They only replace a BLS certificate on its way to a light node, so
// the ledger alone decides which headers are certified.
type schnorrCache struct {
	runtime              *service.Runtime
	ledger               *ledger.Ledger
	sentBLS, sentSchnorr prometheus.Counter

	mutex   sync.RWMutex
	entries map[header.Hash]schnorrEntry
}

type schnorrEntry struct {
	height      uint64
	certificate header.Certificate
}

func newSchnorrCache(runtime *service.Runtime, records *ledger.Ledger) *schnorrCache {
	metrics := promauto.With(runtime.Metrics)
	c := &schnorrCache{
		runtime: runtime, ledger: records, entries: map[header.Hash]schnorrEntry{},
		sentBLS: metrics.NewCounter(prometheus.CounterOpts{
			Name: "dasnet_relay_sent_bls_certificates_total", Help: "Certificates written to light nodes in the BLS form.",
		}),
		sentSchnorr: metrics.NewCounter(prometheus.CounterOpts{
			Name: "dasnet_relay_sent_schnorr_certificates_total", Help: "Certificates written to light nodes in the Schnorr form.",
		}),
	}
	runtime.Mesh.Handle(voting.KindSchnorrCertificate, voting.MaxMessageSize, c.handleCertificate)
	return c
}

func (c *schnorrCache) handleCertificate(_ roster.NodeID, payload []byte) error {
	hash, certificate, err := voting.DecodeSchnorrCertificate(payload)
	if err != nil || c.getCertificate(hash) != nil {
		return err
	}
	record, found := c.ledger.Get(hash)
	if !found {
		c.runtime.CountDrop("certificate_without_header")
		return nil
	}
	if err := certificate.VerifySchnorr(c.runtime.Network, hash); err != nil {
		return err
	}
	head := c.ledger.Head()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries[hash] = schnorrEntry{record.Header.Height, bytes.Clone(certificate)}
	maps.DeleteFunc(c.entries, func(_ header.Hash, entry schnorrEntry) bool { return entry.height+schnorrHeightCount < head })
	return nil
}

func (c *schnorrCache) getCertificate(hash header.Hash) header.Certificate {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.entries[hash].certificate
}

// substituteCertificate returns message with the cheapest known form of its
// certificate. It is called at the time of writing, because the Schnorr form may
// arrive while message is queued. It copies message, which other queues share.
func (c *schnorrCache) substituteCertificate(message lightproto.Message) lightproto.Message {
	switch typed := message.(type) {
	case *lightproto.Announcement:
		if typed.Certificate != nil {
			substitute := *typed
			substitute.Certificate = c.selectForm(typed.Header.Hash(), typed.Certificate)
			return &substitute
		}
	case *lightproto.Certificate:
		return &lightproto.Certificate{HeaderHash: typed.HeaderHash, Certificate: c.selectForm(typed.HeaderHash, typed.Certificate)}
	}
	return message
}

func (c *schnorrCache) selectForm(hash header.Hash, blsCertificate header.Certificate) header.Certificate {
	if certificate := c.getCertificate(hash); certificate != nil {
		c.sentSchnorr.Inc()
		return certificate
	}
	c.sentBLS.Inc()
	return blsCertificate
}

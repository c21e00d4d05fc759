package dispersal

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/producer/sender"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/service/servicetest"
)

// restartWithDisks restarts the producer with its own disk, and each server with the directory that getDirectory returns.
func (c *cluster) restartWithDisks(getDirectory func(index int) string) {
	stopped, latest := c.nodes, c.sender.GetLatestCertificate()
	c.nodes = nil
	for _, n := range stopped {
		n.stop()
	}
	c.producer.Mesh.(service.ManagedMesh).Close()
	dataDirectory := c.t.TempDir()
	if err := os.CopyFS(dataDirectory, os.DirFS(c.producer.DataDirectory)); err != nil {
		c.t.Fatal(err)
	}
	c.producer = servicetest.NewRuntime(c.t, c.hub, c.network, c.keys[producerID], dataDirectory)
	c.sender = sender.New(c.producer, func(blockHeader header.Header, _ header.Certificate) { c.certified <- blockHeader })
	c.sender.SetLatestCertificate(latest.Header, latest.Certificate)
	for index, n := range stopped {
		c.startNode(n.runtime.Self, getDirectory(index))
	}
	c.producer.Mesh.(service.ManagedMesh).Start()
	time.Sleep(time.Second)
}

func TestJointCertificateOfTheProducerAdvancesAnOldHead(t *testing.T) {
	const jointHeight = 100_000
	for name, test := range map[string]struct {
		latestHeight uint64
		isErased     bool
	}{"OldHead": {jointHeight + 7, false}, "EmptyDisksAndAnOldJointCertificate": {2 * jointHeight, true}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 6, func(t *testing.T, c *cluster) {
				c.commitBlock(2, smallBlockLength)
				original := slices.Clone(c.nodes)
				c.restartWithDisks(func(int) string { return t.TempDir() })
				record := c.certifyHeader(c.signHeader(jointHeight, 0))
				record.JointCertificate = headertest.CertifyJoint(t, c.network, c.keys, record.Header.Hash())
				c.sendFromProducer(c.nodes[0], dispersalproto.KindRecord, dispersalproto.EncodeRecord(record))
				c.sender.SetLatestCertificate(record.Header, record.Certificate)
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				_ = c.sender.RefreshJointCertificate(ctx)

				latest := c.certifyHeader(c.signHeader(test.latestHeight, 0))
				c.sender.SetLatestCertificate(latest.Header, latest.Certificate)
				c.restartWithDisks(func(index int) string {
					if test.isErased {
						return t.TempDir()
					}
					return original[index].runtime.DataDirectory
				})
				c.commitBlock(test.latestHeight+1, smallBlockLength)
			})
		})
	}
}

func TestEmptyServerGetsNoPrunedJointCertificateFromTheProducer(t *testing.T) {
	runConfiguredCluster(t, 6, func(network *roster.Network) { network.Retention = 20 * time.Second }, func(t *testing.T, c *cluster) {
		record := c.certifyHeader(c.signHeader(8, 0))
		record.JointCertificate = headertest.CertifyJoint(t, c.network, c.keys, record.Header.Hash())
		c.sendFromProducer(c.nodes[0], dispersalproto.KindRecord, dispersalproto.EncodeRecord(record))
		c.sender.SetLatestCertificate(record.Header, record.Certificate)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		requireNoError(t, c.sender.RefreshJointCertificate(ctx))
		time.Sleep(2 * c.network.Retention)
		c.commitBlock(9, smallBlockLength)
		c.restartWithDisks(func(int) string { return t.TempDir() })
		if _, found := c.nodes[0].ledger.Get(record.Header.Hash()); found {
			t.Error("the empty server has the certificate of a pruned block")
		}
	})
}

func TestJointCertificateAdvancesAnOldHeadAfterAnIdleRetentionPeriod(t *testing.T) {
	const jointHeight = 100_000
	runConfiguredCluster(t, 6, func(network *roster.Network) { network.Retention = time.Minute }, func(t *testing.T, c *cluster) {
		c.commitBlock(2, smallBlockLength)
		original := slices.Clone(c.nodes)
		c.restartWithDisks(func(int) string { return t.TempDir() })
		for _, height := range []uint64{jointHeight, jointHeight + 1} {
			record := c.certifyHeader(c.signHeader(height, 0))
			record.JointCertificate = headertest.CertifyJoint(t, c.network, c.keys, record.Header.Hash())
			c.sendFromProducer(c.nodes[0], dispersalproto.KindRecord, dispersalproto.EncodeRecord(record))
			c.sender.SetLatestCertificate(record.Header, record.Certificate)
			ctx, cancel := context.WithTimeout(t.Context(), 2*c.network.Retention)
			requireNoError(t, c.sender.RefreshJointCertificate(ctx))
			cancel()
		}
		c.restartWithDisks(func(index int) string { return original[index].runtime.DataDirectory })
		c.commitBlock(jointHeight+2, smallBlockLength)
	})
}

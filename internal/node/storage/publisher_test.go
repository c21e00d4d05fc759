package storage_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval"
)

type lookupFunc func(context.Context, *retrieval.Fetcher) (header.Header, error)

func findFirstHeight(ctx context.Context, fetcher *retrieval.Fetcher) (header.Header, error) {
	entry, err := fetcher.FindByHeight(ctx, 1)
	return entry.Header, err
}

func waitForRead(t *testing.T, cluster *storagetest.Cluster, block storagetest.Block, findHeader lookupFunc) {
	t.Helper()
	reader := cluster.Hub.NewReader()
	defer reader.Close()
	fetcher := retrieval.NewFetcher(reader, cluster.Network, retrieval.Options{})
	cluster.WaitUntil("the block is readable", func() bool {
		blockHeader, err := findHeader(t.Context(), fetcher)
		if err != nil {
			return false
		}
		data, err := fetcher.FetchBlock(t.Context(), blockHeader)
		return err == nil && bytes.Equal(data, block.Square.AppendBlock(nil))
	})
}

// A malicious aggregator can publish a certificate that is in no log.
func TestBlockWithAnUnloggedCertificateIsReadableAfterCrash(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		cluster.StopNodes(cluster.Storage[4:]...)
		block := cluster.CertifyBlock(1)
		cluster.StopNodes(cluster.ListNodes()...)
		cluster.RemovePath(storage.CertificateLogFileName, cluster.Storage...)
		cluster.RestartWithout("ledger", cluster.Storage[2:]...)
		waitForRead(t, cluster, block, func(ctx context.Context, fetcher *retrieval.Fetcher) (header.Header, error) {
			return fetcher.FindSignedHeader(ctx, block.Hash)
		})
		cluster.RestartWithout("", cluster.Relays[:5]...)
		waitForRead(t, cluster, block, findFirstHeight)
	})
}

func TestCertifiedBlockIsReadableAfterCrashWithAThirdOfStorageAndEveryRelayDown(t *testing.T) {
	for firstDownIndex := range 5 {
		t.Run(fmt.Sprint("FirstDownIndex", firstDownIndex), func(t *testing.T) {
			storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
				cluster.StopNodes(cluster.Storage[4:]...)
				block := cluster.CertifyBlock(1)
				cluster.StopNodes(cluster.ListNodes()...)
				// Ledgers are written behind, so a crash at this moment may leave them empty.
				cluster.RestartWithout("ledger", slices.Delete(slices.Clone(cluster.Storage), firstDownIndex, firstDownIndex+2)...)

				waitForRead(t, cluster, block, findFirstHeight)
			})
		})
	}
}

func TestCertificateIsWithheldUntilMoreThanAThirdHaveLoggedIt(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		for storageIndex := range 4 {
			breakDisk(cluster, storageIndex, storage.CertificateLogFileName)
		}
		block := cluster.NewBlock(1, 0)
		cluster.DisperseBlock(block)
		time.Sleep(6 * time.Second)
		if cluster.IsCertified(block) {
			t.Fatal("a certificate was published although only 2 of 6 storage nodes can log it")
		}
		cluster.RemovePath(storage.CertificateLogFileName, cluster.Storage[0])
		cluster.WaitForCertificate(block)
	})
}

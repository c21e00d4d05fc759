package storage_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/retrieval"
)

func TestCertifiedBlockIsReadableAfterCrashWithAThirdOfStorageAndEveryRelayDown(t *testing.T) {
	for firstDownIndex := range 5 {
		t.Run(fmt.Sprint("FirstDownIndex", firstDownIndex), func(t *testing.T) {
			storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
				cluster.StopNodes(cluster.Storage[4:]...)
				block := cluster.CertifyBlock(1)
				cluster.StopNodes(cluster.ListNodes()...)
				// Ledgers are written behind, so a crash at this moment may leave them empty.
				cluster.RestartWithout("ledger", slices.Delete(slices.Clone(cluster.Storage), firstDownIndex, firstDownIndex+2)...)

				reader := cluster.Hub.NewReader()
				defer reader.Close()
				fetcher := retrieval.NewFetcher(reader, cluster.Network, retrieval.Options{})
				cluster.WaitUntil("the block is readable by its height", func() bool {
					entry, err := fetcher.FindByHeight(t.Context(), 1)
					if err != nil {
						return false
					}
					data, err := fetcher.FetchBlock(t.Context(), entry.Header)
					return err == nil && bytes.Equal(data, block.Square.AppendBlock(nil))
				})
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

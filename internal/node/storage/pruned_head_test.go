package storage_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/retrieval"
)

func TestPrunedHeadStaysPrunedForReadersAfterADiskReplacement(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := storagetest.NewCluster(t, 6)
		c.Network.Retention = 5 * time.Second
		c.StartNodes(c.ListNodes()...)
		c.WaitUntilReady(c.Storage...)
		head := c.CertifyBlock(1)
		time.Sleep(2 * c.Network.Retention)
		c.RestartWithout("", c.Storage[0], c.Relays[0])
		time.Sleep(c.Network.Retention / 2)
		reader := c.Hub.NewReader()
		defer reader.Close()
		fetcher := retrieval.NewFetcher(reader, c.Network, retrieval.Options{})
		if _, err := fetcher.FindByHeight(t.Context(), 1); !errors.Is(err, retrieval.ErrPruned) {
			t.Errorf("the lookup by height returned %v, expected ErrPruned", err)
		}
		if _, err := fetcher.FindByHash(t.Context(), head.Hash); !errors.Is(err, retrieval.ErrNotFound) {
			t.Errorf("the lookup by hash returned %v, expected ErrNotFound", err)
		}
	})
}

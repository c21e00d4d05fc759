package storagetest

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/protocol/custody"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/store/shardstore"
)

// waitTimeout is in the simulated time of the test's bubble.
const waitTimeout = 30 * time.Second

// WaitUntil polls condition, and ends the test after 30 s of simulated time.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("condition not met within %v: %s", waitTimeout, description)
		}
	}
}

// GetRoute serves a GET request on a running node.
func (c *Cluster) GetRoute(node roster.NodeID, path string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	c.GetRuntime(node).Mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
	return recorder
}

// IsReady reports whether the node's /readyz answers 200.
func (c *Cluster) IsReady(node roster.NodeID) bool {
	return c.GetRoute(node, "/readyz").Code == http.StatusOK
}

// WaitUntilReady waits until every node is ready.
func (c *Cluster) WaitUntilReady(nodes ...roster.NodeID) {
	c.t.Helper()
	for _, node := range nodes {
		c.WaitUntil(node.String()+" is ready", func() bool { return c.IsReady(node) })
	}
}

// SumMetric sums a series, written as in /metrics, over running nodes.
func (c *Cluster) SumMetric(series string, nodes ...roster.NodeID) (sum int) {
	c.t.Helper()
	for _, node := range nodes {
		for line := range strings.Lines(c.GetRoute(node, "/metrics").Body.String()) {
			if text, found := strings.CutPrefix(line, series+" "); found {
				value, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
				c.RequireNoError(err)
				sum += int(value)
			}
		}
	}
	return sum
}

// WaitForCustody waits until every node's disk holds its correct shards of block.
func (c *Cluster) WaitForCustody(block Block, nodes ...roster.NodeID) {
	c.t.Helper()
	for _, node := range nodes {
		store, err := shardstore.Open(c.GetPath(node, storage.ShardDirectoryName), shardstore.Options{})
		c.RequireNoError(err)
		for _, shardIndex := range custody.GetStorageShards(len(c.Storage), node.Index) {
			c.WaitUntil(node.String()+" stores its custody shards", func() bool {
				synctest.Wait() // store does not share the node's locks, so no write may be in progress
				_, shard, err := store.ReadShard(block.Header, shardIndex)
				return err == nil && bytes.Equal(shard, block.Square.AppendShard(nil, shardIndex))
			})
		}
	}
}

// IsCertified reports whether an anonymous reader gets a certificate for block from the servers.
func (c *Cluster) IsCertified(block Block) bool {
	reader := c.Hub.NewReader()
	defer reader.Close()
	entry, err := retrieval.NewFetcher(reader, c.Network, retrieval.Options{}).FindByHash(c.t.Context(), block.Hash)
	return err == nil && entry.Certificate != nil
}

// WaitForCertificate waits until IsCertified.
func (c *Cluster) WaitForCertificate(block Block) {
	c.t.Helper()
	c.WaitUntil("servers have the certificate", func() bool { return c.IsCertified(block) })
}

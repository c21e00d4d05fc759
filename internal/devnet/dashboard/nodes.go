package dashboard

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/protocol/header"
)

const (
	queryTimeout = 2 * time.Second
	// maxReplySize admits the bitmap of the largest square.
	maxReplySize = 1 << 20
)

// nodeClient ignores proxy settings, because every node is local.
var nodeClient = &http.Client{Timeout: queryTimeout, Transport: &http.Transport{IdleConnTimeout: 10 * time.Second}}

type health string

const (
	healthReady      health = "ready"
	healthCatchingUp health = "catching-up"
	healthDown       health = "down" // killed, paused or too slow to answer
)

type nodeHealth struct {
	Node
	Health health `json:"health"`
}

// queryNodes calls query for all nodes at once, so that paused nodes cost one
// timeout in all. The results are in the order of nodes.
func queryNodes[T any](ctx context.Context, nodes []Node, query func(context.Context, Node) T) []T {
	results := make([]T, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() { results[index] = query(ctx, node) })
	}
	group.Wait()
	return results
}

func probeHealth(ctx context.Context, node Node) nodeHealth {
	switch statusCode, _ := fetchRoute(ctx, node, "/readyz"); statusCode {
	case http.StatusOK:
		return nodeHealth{node, healthReady}
	case 0:
		return nodeHealth{node, healthDown}
	}
	return nodeHealth{node, healthCatchingUp}
}

// fetchRoute returns status code 0 if the node did not answer.
func fetchRoute(ctx context.Context, node Node, route string) (statusCode int, body []byte) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.HTTP+route, nil)
	if err != nil {
		return 0, nil
	}
	response, err := nodeClient.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(response.Body, maxReplySize)); err != nil {
		return 0, nil
	}
	return response.StatusCode, body
}

// recoveryReply is the part of a storage node's reply on a recovery that the page shows.
type recoveryReply struct {
	State string `json:"state"`
	// Bitmap has one bit per cell, row-major: bit i is Bitmap[i/8] >> (i%8) & 1.
	Bitmap []byte `json:"bitmap"`
}

// fetchRecoveries asks every storage node about hash. A node that has no
// answer yields the zero reply.
func fetchRecoveries(ctx context.Context, nodes []Node, hash header.Hash) []recoveryReply {
	return queryNodes(ctx, nodes, func(ctx context.Context, node Node) (reply recoveryReply) {
		if node.Role != history.RoleStorage {
			return reply
		}
		if statusCode, body := fetchRoute(ctx, node, "/v1/recoveries/"+hash.String()); statusCode != http.StatusOK || json.Unmarshal(body, &reply) != nil {
			return recoveryReply{}
		}
		return reply
	})
}

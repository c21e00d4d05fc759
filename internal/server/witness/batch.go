package witness

import (
	"context"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

// batchTimeout ends a request to a silent server.
const batchTimeout = 5 * time.Second

// queuedHeader waits for the next request to one server.
type queuedHeader struct {
	ctx    context.Context
	header header.Header
	// done is closed when the remaining fields are set.
	done    chan struct{}
	version Version
	result  Result
	err     error
}

// storeHeader asks a server to store blockHeader. Each has one request in flight, and the next one carries every header that has arrived meanwhile.
func (c *Client) storeHeader(ctx context.Context, node roster.NodeID, blockHeader header.Header) (Version, Result, error) {
	queued := &queuedHeader{ctx: ctx, header: blockHeader, done: make(chan struct{})}
	if node == c.mesh.Self() {
		c.sendBatch(ctx, node, []*queuedHeader{queued})
		return queued.version, queued.result, queued.err
	}
	c.mutex.Lock()
	queue, isSending := c.queues[node]
	if c.queues[node] = append(queue, queued); !isSending {
		go c.drainQueue(node)
	}
	c.mutex.Unlock()
	select {
	case <-queued.done:
		return queued.version, queued.result, queued.err
	case <-ctx.Done():
		return Version{}, ResultRefused, ctx.Err()
	}
}

// drainQueue outlasts a complete quorum, so that the Version of a slower server is known for the next header. It ends with the link at the latest.
func (c *Client) drainQueue(node roster.NodeID) {
	for batch := c.takeBatch(node); len(batch) > 0; batch = c.takeBatch(node) {
		ctx, cancel := context.WithTimeout(transport.WithSilentCancel(context.Background()), batchTimeout)
		c.sendBatch(ctx, node, batch)
		cancel()
	}
}

// takeBatch removes the queue if it is empty.
func (c *Client) takeBatch(node roster.NodeID) []*queuedHeader {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queue := slices.DeleteFunc(c.queues[node], func(queued *queuedHeader) bool { return queued.ctx.Err() != nil })
	count := min(len(queue), maxHeaderCount)
	if c.queues[node] = queue[count:]; count == 0 {
		delete(c.queues, node)
	}
	return queue[:count]
}

func (c *Client) sendBatch(ctx context.Context, node roster.NodeID, batch []*queuedHeader) {
	var request Request
	for _, queued := range batch {
		request.Headers = append(request.Headers, queued.header)
	}
	reply, err := c.sendRequest(ctx, node, request)
	for index, queued := range batch {
		if queued.version, queued.err = reply.Version, err; err == nil {
			queued.result = reply.Results[index]
		}
		close(queued.done)
	}
}

func (c *Client) sendRequest(ctx context.Context, node roster.NodeID, request Request) (_ Reply, err error) {
	var payload []byte
	if node == c.mesh.Self() {
		payload, err = c.serveLocally(ctx, node, request.Encode())
	} else {
		payload, err = c.mesh.Request(ctx, node, Kind, request.Encode(), MaxReplySize)
	}
	if err != nil {
		return Reply{}, err
	}
	reply, err := decodeReply(payload, len(request.Headers))
	if err == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.versions[node] = reply.Version
	}
	return reply, err
}

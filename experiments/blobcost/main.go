// Command blobcost times the submission and the reading of blobs on a running, otherwise idle network.
//
//	dasnet devnet --no-load --data-dir net &
//	dasnet gateway --network net/network.toml --http 127.0.0.1:3100 &
//	go run ./blobcost net/network.toml PRODUCER_ADDRESS 127.0.0.1:3100
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"github.com/baltra/dasnet/client"
)

const repetitionCount = 5

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// receivedBytes counts what the readers download.
var receivedBytes atomic.Int64

type countedConn struct{ net.Conn }

func (c countedConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	receivedBytes.Add(int64(count))
	return count, err
}

func dialCounted(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	return countedConn{conn}, err
}

// samples holds the measurements of one operation.
type samples struct {
	durations []time.Duration
	byteCount int64
}

func (s *samples) measure(operation func()) {
	start, startBytes := time.Now(), receivedBytes.Load()
	operation()
	s.durations, s.byteCount = append(s.durations, time.Since(start)), receivedBytes.Load()-startBytes
}

func (s samples) String() string {
	median := slices.Sorted(slices.Values(s.durations))[len(s.durations)/2].Round(100 * time.Microsecond)
	if s.byteCount == 0 {
		return median.String()
	}
	return fmt.Sprintf("%v, %d B", median, s.byteCount)
}

type blobSource interface {
	GetBlobs(ctx context.Context, height uint64, namespace string) (client.BlobList, error)
}

type experiment struct {
	network   *client.Network
	submitter *client.Submitter
	// sources are the servers and then each gateway.
	sources []blobSource
	output  *tabwriter.Writer
}

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: blobcost NETWORK_FILE PRODUCER_URL [GATEWAY_URL...]")
	}
	network := requireValue(client.LoadNetwork(os.Args[1]))
	e := experiment{
		network: network, submitter: requireValue(client.NewSubmitter(os.Args[2], client.SubmitterOptions{})),
		sources: []blobSource{client.NewReader(network, client.ReaderOptions{Dial: dialCounted})}, output: tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0),
	}
	for _, url := range os.Args[3:] {
		options := client.GatewayOptions{HTTPClient: &http.Client{Transport: &http.Transport{DialContext: dialCounted}}}
		e.sources = append(e.sources, requireValue(client.NewGatewayReader(network, url, options)))
	}
	fmt.Fprintln(e.output, "LOAD\tRAW BLOCK\tBLOBS\tREAD FROM SERVERS\tTHROUGH EACH GATEWAY")
	for _, length := range []int{1, 1000, 128 << 10, 1<<20 - 100, 1 << 20, 8<<20 - 100, 8 << 20, network.MaxBlockSize - 100} {
		e.timeLoneBlob(length)
	}
	e.timeManyBlobs(1500, 1, 100)
	e.timeManyBlobs(1500, 16, 5000)
	e.timeManyBlobs(1500, 1500, 100)
	_ = e.output.Flush()
}

func generateData(length int) []byte {
	data := make([]byte, length)
	rand.Read(data)
	return data
}

// waitForRateLimits lets both buckets refill after a block of length bytes.
func (e experiment) waitForRateLimits(length int) {
	time.Sleep(e.network.MinBlockInterval + time.Duration(int64(length)*int64(time.Second)/e.network.MaxBytesPerSecond))
}

func (e experiment) timeLoneBlob(length int) {
	var raw, packed samples
	reads := make([]samples, len(e.sources))
	for range repetitionCount {
		data := generateData(length)
		raw.measure(func() { requireValue(e.submitter.Submit(context.Background(), data)) })
		e.waitForRateLimits(length)
		var receipt client.Receipt
		packed.measure(func() { receipt = requireValue(e.submitter.SubmitBlob(context.Background(), "lone", data)) })
		e.waitForRateLimits(length)
		for index, source := range e.sources {
			reads[index].measure(func() {
				if list := requireValue(source.GetBlobs(context.Background(), receipt.Height, "lone")); !bytes.Equal(list.Blobs[0].Data, data) {
					log.Fatalf("the blob at height %d differs", receipt.Height)
				}
			})
		}
	}
	e.printRow(fmt.Sprintf("1 x %d B\t%v\t%v", length, raw, packed), reads)
}

// timeManyBlobs submits count blobs at once, and reads the first namespace of the block that got the most.
func (e experiment) timeManyBlobs(count, namespaceCount, length int) {
	var packed samples
	var mutex sync.Mutex
	counts, data := map[uint64]int{}, generateData(length)
	packed.measure(func() {
		var submissions sync.WaitGroup
		for index := range count {
			submissions.Go(func() {
				receipt := requireValue(e.submitter.SubmitBlob(context.Background(), fmt.Sprint("n", index%namespaceCount), data))
				mutex.Lock()
				defer mutex.Unlock()
				counts[receipt.Height]++
			})
		}
		submissions.Wait()
	})
	var fullest uint64
	for height := range counts {
		if counts[height] > counts[fullest] {
			fullest = height
		}
	}
	e.waitForRateLimits(count * length)
	reads := make([]samples, len(e.sources))
	for index, source := range e.sources {
		reads[index].measure(func() { requireValue(source.GetBlobs(context.Background(), fullest, "n0")) })
	}
	e.printRow(fmt.Sprintf("%d x %d B in %d namespaces\t\t%v, %d blocks, up to %d in one", count, length, namespaceCount, packed, len(counts), counts[fullest]), reads)
}

func (e experiment) printRow(prefix string, reads []samples) {
	fmt.Fprint(e.output, prefix)
	for _, read := range reads {
		fmt.Fprint(e.output, "\t", read)
	}
	fmt.Fprintln(e.output)
}

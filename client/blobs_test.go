package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"net/http"
	"testing"

	"github.com/baltra/dasnet/client"
)

// A rollup submits blobs to its namespace, and its nodes follow that namespace without the producer.
func ExampleReader_FollowBlobs() {
	ctx := context.Background()
	submitter, err := client.NewSubmitter(producerURL, client.SubmitterOptions{Token: producerToken})
	if err != nil {
		log.Fatal(err)
	}
	receipt, err := submitter.SubmitBlob(ctx, "example", []byte("batch 1"))
	if err != nil {
		log.Fatal(err)
	}

	reader := client.NewReader(loadNetwork(), client.ReaderOptions{})
	defer reader.Close()
	for list, err := range reader.FollowBlobs(ctx, receipt.Height, "example") {
		if err != nil {
			log.Fatal(err)
		}
		for _, blob := range list.Blobs {
			fmt.Printf("%s\n", blob.Data)
		}
		break
	}
	// Output: batch 1
}

func TestBlobReadsBackThroughEveryReader(t *testing.T) {
	ctx, network, data := t.Context(), loadNetwork(), bytes.Repeat([]byte("blob"), 20_000)
	submitter := requireValue(client.NewSubmitter(producerURL, client.SubmitterOptions{Token: producerToken}))
	receipt := requireValue(submitter.SubmitBlobStream(ctx, "readers", bytes.NewReader(data), -1))
	reader := client.NewReader(network, client.ReaderOptions{})
	defer reader.Close()
	gateway := requireValue(client.NewGatewayReader(network, "http://:"+producerToken+"@"+producerURL[len("http://"):], client.GatewayOptions{}))
	block := requireValue(reader.GetByHash(ctx, receipt.HeaderHash))
	for name, list := range map[string]client.BlobList{
		"GetBlobs":       requireValue(reader.GetBlobs(ctx, receipt.Height, "readers")),
		"ReadBlobs":      requireValue(reader.ReadBlobs(ctx, block.CertifiedHeader, "readers")),
		"ExtractBlobs":   requireValue(client.ExtractBlobs(network, block, "readers")),
		"GetBlobsByHash": requireValue(gateway.GetBlobsByHash(ctx, receipt.Height, receipt.HeaderHash, "readers")),
	} {
		certified, err := client.VerifyBlobs(network, list)
		if err != nil || certified.Header != receipt.Header || len(list.Blobs) != 1 || list.Blobs[0].Offset != receipt.Offset || !bytes.Equal(list.Blobs[0].Data, data) {
			t.Errorf("%s returned %d blobs that do not match the receipt %+v; error %v", name, len(list.Blobs), receipt, err)
		}
	}
	if _, err := reader.GetBlobs(ctx, receipt.Height, "../other"); err == nil {
		t.Error("GetBlobs accepted an invalid namespace")
	}
	if _, err := submitter.SubmitBlob(ctx, "../blocks", data); err == nil {
		t.Error("SubmitBlob accepted an invalid namespace")
	}
	_, err := submitter.SubmitBlob(ctx, "readers", make([]byte, maxBlockSize))
	if refusal, _ := errors.AsType[*client.SubmitError](err); refusal == nil || refusal.StatusCode != http.StatusRequestEntityTooLarge {
		t.Errorf("error is %v, expected status 413", err)
	}
}

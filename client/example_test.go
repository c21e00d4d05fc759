package client_test

import (
	"context"
	"fmt"
	"log"
	"sync"

	"github.com/baltra/dasnet/client"
)

// A rollup submits a block, and anyone reads it back without the producer.
func Example() {
	ctx := context.Background()
	submitter, err := client.NewSubmitter(producerURL, client.SubmitterOptions{Token: producerToken})
	if err != nil {
		log.Fatal(err)
	}
	receipt, err := submitter.Submit(ctx, []byte("batch 1"))
	if err != nil {
		log.Fatal(err)
	}

	network, err := client.LoadNetwork(networkFile)
	if err != nil {
		log.Fatal(err)
	}
	reader := client.NewReader(network, client.ReaderOptions{})
	defer reader.Close()
	block, err := reader.GetByHash(ctx, receipt.HeaderHash)
	fmt.Printf("%s %v\n", block.Data, err)
	// Output: batch 1 <nil>
}

// A wallet reads its withdrawal without downloading the block.
func ExampleReader_ReadRange() {
	ctx, receipt := context.Background(), submitBlock("deposit:5;withdrawal:7;deposit:9")
	reader := client.NewReader(loadNetwork(), client.ReaderOptions{})
	defer reader.Close()
	certified, err := reader.FindByHeight(ctx, receipt.Height)
	if err != nil {
		log.Fatal(err)
	}
	data, err := reader.ReadRange(ctx, certified.Header, 10, 12)
	fmt.Printf("%s %v\n", data, err)
	// Output: withdrawal:7 <nil>
}

func ExampleReader_Follow() {
	ctx, receipt := context.Background(), submitBlock("first")
	var submissions sync.WaitGroup
	defer submissions.Wait()
	submissions.Go(func() { submitBlock("second") })

	reader := client.NewReader(loadNetwork(), client.ReaderOptions{})
	defer reader.Close()
	for certified, err := range reader.Follow(ctx, receipt.Height) {
		if err != nil {
			log.Fatal(err)
		}
		data, err := reader.ReadBlock(ctx, certified.Header)
		fmt.Printf("%s %v\n", data, err)
		if certified.Header.Height > receipt.Height {
			break
		}
	}
	// Output:
	// first <nil>
	// second <nil>
}

// A certificate is verified offline, with the network file alone.
func ExampleParseCertifiedHeader() {
	network, receipt := loadNetwork(), submitBlock("batch 2")
	reader := client.NewReader(network, client.ReaderOptions{})
	certified, err := reader.FindByHash(context.Background(), receipt.HeaderHash)
	reader.Close()
	if err != nil {
		log.Fatal(err)
	}
	encoded := certified.Encode()

	verified, err := client.ParseCertifiedHeader(network, encoded)
	fmt.Println(verified.Header.Hash() == receipt.HeaderHash, err)
	// Output: true <nil>
}

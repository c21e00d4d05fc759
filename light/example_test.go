package light_test

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/baltra/dasnet/light"
)

// Print the verdict on every block of a running network, such as that of "dasnet devnet --data-dir devnet".
func Example() {
	network, err := light.LoadNetwork("devnet/network.toml")
	if err != nil {
		log.Fatal(err)
	}
	node, err := light.Start(light.Config{Network: network})
	if err != nil {
		log.Fatal(err)
	}
	defer node.Close()
	for verdict := range node.Subscribe(context.Background()) {
		fmt.Println(verdict.Height, verdict.Status, verdict.Reason)
	}
}

// Accept a payment only once the block that holds it is available.
func ExampleNode_WaitForHeader() {
	var node *light.Node      // From light.Start.
	var headerHash light.Hash // From the rollup.

	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	if verdict, _ := node.WaitForHeader(ctx, headerHash); verdict.Status == light.StatusAvailable {
		fmt.Println("payment confirmed at height", verdict.Height)
	} else {
		fmt.Println("payment not confirmed:", verdict.Reason)
	}
}

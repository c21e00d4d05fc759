package chainsync

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// confirmationCount servers that know no later link end a Fetch.
	confirmationCount = 3
	// hedgeDelay is how long one server may delay asking the next.
	hedgeDelay  = 250 * time.Millisecond
	pullTimeout = 20 * time.Second
)

// Fetch returns chain with the later links that some of its servers know. The result is valid even with an error, which
// means that no server answered. It does not show that no later link exists. A nil dial selects TCP.
func Fetch(ctx context.Context, dial transport.DialFunc, chain *epoch.Chain) (*epoch.Chain, error) {
	state, err := State{Chain: chain}.Fetch(ctx, dial, confirmationCount)
	return state.Chain, err
}

// Fetch pulls from random servers, those of the latest epoch first, until answerCount of them know no later link.
func (s State) Fetch(ctx context.Context, dial transport.DialFunc, answerCount int) (State, error) {
	fetched, err := s.askServers(ctx, dial, answerCount)
	for err == nil && fetched.Chain != s.Chain { // The new members may know more.
		s = fetched
		fetched, _ = s.askServers(ctx, dial, answerCount)
	}
	return fetched, err
}

// askServers returns at the first later link.
func (s State) askServers(ctx context.Context, dial transport.DialFunc, answerCount int) (State, error) {
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		state State
		err   error
	}
	addresses := listAddresses(s.Chain)
	results := make(chan result, len(addresses))
	best, lastError := s, error(nil)
	for askedCount, finishedCount, validCount := 0, 0, 0; finishedCount < len(addresses) && validCount < answerCount; {
		if askedCount < len(addresses) {
			address := addresses[askedCount]
			askedCount++
			requests.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, pullTimeout)
				defer cancel()
				state, err := s.Pull(ctx, newPortRequestFunc(dial, address))
				results <- result{state, err}
			})
		}
		select {
		case <-ctx.Done():
			finishedCount, lastError = len(addresses), ctx.Err()
		case <-time.After(hedgeDelay):
		case next := <-results:
			if next.state.Chain != s.Chain {
				return next.state, nil
			}
			if finishedCount++; next.state.GetProgress().Exceeds(best.GetProgress()) {
				best = next.state
			}
			if lastError = next.err; next.err == nil {
				validCount++
			}
		}
		if validCount > 0 {
			lastError = nil
		}
	}
	if lastError != nil {
		return best, fmt.Errorf("none of %d servers supplied the chain of epochs: %w", len(addresses), lastError)
	}
	return best, nil
}

func newPortRequestFunc(dial transport.DialFunc, address string) RequestFunc {
	return func(ctx context.Context, kind transport.Kind, payload []byte, maxReplySize int) ([]byte, error) {
		return transport.RequestPort(ctx, dial, address, kind, payload, maxReplySize)
	}
}

// listAddresses returns the distinct addresses of the servers of all epochs, newest epoch first and in random order within it.
func listAddresses(chain *epoch.Chain) (addresses []string) {
	isListed := map[string]bool{}
	for _, network := range slices.Backward(chain.Networks()) {
		for _, address := range shuffleAddresses(slices.Concat(network.Storage, network.Relays)) {
			if !isListed[address] {
				isListed[address], addresses = true, append(addresses, address)
			}
		}
	}
	return addresses
}

func shuffleAddresses(members []roster.Member) (addresses []string) {
	for _, index := range rand.Perm(len(members)) {
		addresses = append(addresses, members[index].Address)
	}
	return addresses
}

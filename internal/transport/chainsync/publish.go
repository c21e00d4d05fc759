package chainsync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/transport"
)

// CodeInvalidProposal is the error code of a proposal that a storage node refuses whenever it is repeated.
const CodeInvalidProposal = 1

const (
	submitTimeout = 15 * time.Second
	// After a storage node has accepted a proposal, Publish polls for linkWaitDuration before it asks another one.
	linkWaitDuration = 10 * time.Second
	linkPollInterval = 500 * time.Millisecond
)

// DecodePublishRequest returns the proposal in a request of KindPublish.
func DecodePublishRequest(payload []byte) (*epoch.Proposal, error) {
	reader := wire.NewReader(payload)
	reader.ExpectVersion(formatVersion)
	encoded := reader.ReadRemaining()
	if err := reader.Err(); err != nil {
		return nil, err
	}
	return epoch.DecodeProposal(encoded)
}

// Publish hands proposal to the storage nodes of the latest epoch of chain, and returns the link that they certify. Once a quorum has
// endorsed a proposal they finish without the caller, so an error of ctx does not withdraw it. Publish may be repeated. A nil dial selects TCP.
func Publish(ctx context.Context, dial transport.DialFunc, chain *epoch.Chain, proposal *epoch.Proposal) (*epoch.Link, error) {
	outgoing := chain.Latest()
	if proposal.Epoch != outgoing.Epoch+1 {
		return nil, chain.CheckApproval(proposal)
	}
	payload := append([]byte{formatVersion}, proposal.Encode()...)
	addresses, refusals := shuffleAddresses(outgoing.Storage), map[string]bool{}
	var lastError error
	for index := 0; ctx.Err() == nil; index++ {
		address := addresses[index%len(addresses)]
		submitCtx, cancel := context.WithTimeout(ctx, submitTimeout)
		_, err := transport.RequestPort(submitCtx, dial, address, KindPublish, payload, 0)
		cancel()
		if ctx.Err() == nil {
			lastError = err
		}
		var waitDuration time.Duration
		if err == nil {
			waitDuration = linkWaitDuration
		} else if transport.HasCode(err, CodeInvalidProposal) {
			refusals[address] = true
		}
		fetched := waitForLink(ctx, dial, chain, waitDuration)
		if links := fetched.Chain.ListLinks(outgoing.Epoch); len(links) > 0 && links[0].Proposal.Hash() != proposal.Hash() {
			return nil, fmt.Errorf("%w: another proposal leads from epoch %d", epoch.ErrConflict, outgoing.Epoch)
		} else if len(links) > 0 {
			fetched.announce(ctx, dial, outgoing)
			return links[0], nil
		}
		if len(refusals) > outgoing.StorageFaultCount() {
			return nil, fmt.Errorf("%d of %d storage nodes refuse the proposal: %w", len(refusals), len(addresses), err)
		}
		if (index+1)%len(addresses) == 0 {
			timing.Sleep(ctx, linkPollInterval)
		}
	}
	return nil, fmt.Errorf("%w before epoch %d had a link: %w", ctx.Err(), outgoing.Epoch, cmp.Or(lastError, errEndorsed))
}

var errEndorsed = errors.New("the storage nodes have endorsed the proposal, and continue by themselves")

// waitForLink returns a State that extends chain, unless duration passes first. It asks at least once.
func waitForLink(ctx context.Context, dial transport.DialFunc, chain *epoch.Chain, duration time.Duration) State {
	for deadline := time.Now().Add(duration); ; {
		fetched, _ := State{Chain: chain}.Fetch(ctx, dial, 1)
		if fetched.Chain != chain || !time.Now().Before(deadline) || !timing.Sleep(ctx, linkPollInterval) {
			return fetched
		}
	}
}

package adversary

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/devnet/adversary/attack"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/node/producer/sender"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

const pollInterval = 20 * time.Millisecond

// producer publishes the blocks of the timeline at their times, and records
// what it did. It has no submission API.
type producer struct {
	Config
	runtime         *service.Runtime
	sender          *sender.Sender
	storage, relays serverSet
	// uncertified maps a header.Hash to its history.Submission until a certificate is seen.
	uncertified sync.Map
}

func startProducer(runtime *service.Runtime, config Config) []service.Task {
	p := &producer{
		Config: config, runtime: runtime,
		storage: newServerSet(runtime.Network, config.Timeline, roster.RoleStorage),
		relays:  newServerSet(runtime.Network, config.Timeline, roster.RoleRelay),
	}
	runtime.Mesh = interceptedMesh{runtime.Mesh,
		map[transport.Kind]middleware{dispersalproto.KindRecord: p.observeCertificates}}
	p.sender = sender.New(runtime, func(header.Header, header.Certificate) {})
	return []service.Task{p.waitForLinks, p.publishBlocks}
}

// waitForLinks reports readiness once every server that starts online is connected.
func (p *producer) waitForLinks(ctx context.Context) error {
	isMissing := func(id roster.NodeID) bool {
		return !p.runtime.Mesh.IsConnected(id) && !p.Timeline.StartsOffline(convertNodeID(id))
	}
	for slices.ContainsFunc(p.listServers(), isMissing) {
		if !timing.Sleep(ctx, pollInterval) {
			return nil
		}
	}
	p.runtime.SetReady(true)
	return nil
}

func (p *producer) listServers() []roster.NodeID {
	return p.runtime.Network.ListNodes(roster.RoleStorage, roster.RoleRelay)
}

// publishBlocks skips the blocks that were due before this process started.
func (p *producer) publishBlocks(ctx context.Context) error {
	launchTime := time.Now()
	start, err := plan.WaitForStart(ctx, p.StartPath)
	if err != nil {
		return err
	}
	var publications sync.WaitGroup
	defer publications.Wait()
	for _, block := range p.Timeline.Blocks {
		if start.GetTime(block.At).Before(launchTime) || !start.WaitUntil(ctx, block.At) {
			continue
		}
		planned, err := attack.New(p.Timeline, block.Index)
		if err != nil {
			return err
		}
		if !p.isOwnBlock(planned) {
			continue
		}
		publications.Go(func() {
			err := p.newPublication(planned, start.GetTime(block.At)).publishBlock(ctx)
			if err != nil && ctx.Err() == nil {
				p.History.Record(history.Failure{Message: fmt.Sprintf("block %d (%s): %v", block.Index+1, block.Label,
					err)})
			}
		})
	}
	return nil
}

// isOwnBlock reports whether this epoch signs the block. That is the epoch of its height, or for attack.RetiredKeys the one before.
func (p *producer) isOwnBlock(planned attack.Attack) bool {
	chain, _ := p.runtime.Chain.Get()
	epochNumber := chain.GetNetworkAt(planned.Height).Epoch
	if planned.Block.Behavior == attack.RetiredKeys {
		epochNumber--
	}
	return epochNumber == p.runtime.Network.Epoch
}

// observeCertificates also sees the headers that did not pass through the Sender.
func (p *producer) observeCertificates(next transport.MessageHandler) transport.MessageHandler {
	return func(from roster.NodeID, payload []byte) error {
		if record, err := dispersalproto.DecodeRecord(payload); err == nil {
			p.recordCertificate(record)
		}
		return next(from, payload)
	}
}

func (p *producer) recordCertificate(record ledger.Record) {
	hash := record.Header.Hash()
	if _, found := p.uncertified.Load(hash); !found || record.Certificate.Verify(p.runtime.Network, hash) != nil {
		return
	}
	if pending, found := p.uncertified.LoadAndDelete(hash); found {
		submission := pending.(history.Submission)
		submission.Certified = history.Now()
		p.History.Record(submission)
	}
}

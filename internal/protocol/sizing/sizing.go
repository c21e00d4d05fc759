// Package sizing estimates what each role needs while a network runs at its limits.
// journal/sizing.md has the measurements behind the constants.
package sizing

import (
	"math"
	"time"

	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/custody"
	"github.com/baltra/dasnet/internal/protocol/retained"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

const (
	mebibyte = 1 << 20
	// Month is the period of Needs.SentPerMonth and Estimate.ArchivePerMonth.
	Month = 30 * 24 * time.Hour
	// SubscribersPerRelay is the number of wallets per relay in the measured networks.
	SubscribersPerRelay = 780

	// A third of the relays may fail, and the others then carry their subscribers.
	failoverFactor = 1.5
	// Forwarders send a quarter more rows than a block has.
	rowFactor = 1.25
	// packetFactor adds the headers of TCP and IP.
	packetFactor = 1.05
	// peerBytesPerBlock covers the votes, certificates and empty frames that a server exchanges with each other one.
	peerBytesPerBlock = 512
	// ledgerBytesPerBlock is a block's record with its indexes and unused page space.
	ledgerBytesPerBlock = 5500
	fileSystemBlockSize = 4096
	walletSentPerBlock  = 300
	walletCPUPerBlock   = 2100 * time.Microsecond

	// A server has the cores to do a block's work within maxBlockDuration, and to use at most maxUtilization of them on average.
	maxBlockDuration, maxUtilization = 200 * time.Millisecond, 0.25
	// subscribersPerCore leaves a relay the time to send fraud proofs within P3's deadline.
	subscribersPerCore = 200
)

// Needs describes one process. Sizes are in bytes, and rates in bytes per second.
type Needs struct {
	// CoreCount is 0 for a wallet, and so is Memory.
	CoreCount   int
	CPUPerBlock time.Duration
	// Memory covers a backlog, and for a relay also the failure of a third of the relays.
	Memory int64
	// BlockDisk holds shards, a producer's pending blocks, or a wallet's records.
	BlockDisk, LedgerDisk  int64
	ReceivedRate, SentRate float64
}

// SentPerMonth returns the bytes sent in a Month.
func (n Needs) SentPerMonth() float64 { return n.SentRate * Month.Seconds() }

// ReceivedPerMonth returns the bytes received in a Month.
func (n Needs) ReceivedPerMonth() float64 { return n.ReceivedRate * Month.Seconds() }

// Estimate holds the Needs of every role. It includes no traffic of readers.
type Estimate struct {
	// Block and Interval are the sustained load: blocks at the shortest interval, as large as the byte rate admits.
	Block    square.Geometry
	Interval time.Duration

	Producer, Storage, Relay, Gateway, Wallet Needs
	// ArchivePerMonth is the growth of an archive, in bytes.
	ArchivePerMonth float64
	// RebuildWalletCount is the result of CountRebuildWallets for the largest block.
	RebuildWalletCount int
}

// NewEstimate returns the Estimate for network with walletCount wallets online.
func NewEstimate(network *roster.Network, walletCount int) Estimate {
	load := budget.GetMaxLoad(network)
	block := load.SustainedBlock
	e := Estimate{Block: block, Interval: network.MinBlockInterval, RebuildWalletCount: CountRebuildWallets(load.Block)}

	storageCount, relayCount := len(network.Storage), len(network.Relays)
	serverCount, subscriberCount := float64(storageCount+relayCount), float64(walletCount)/float64(relayCount)
	length, replySize := float64(block.BlockLength), float64(budget.GetReplySize(block))
	rows, control := rowFactor*length, peerBytesPerBlock*serverCount
	forwarded, replies := rows*(serverCount-1)/float64(storageCount), subscriberCount*replySize

	// The arguments are milliseconds of CPU time and bytes, per block.
	newNeeds := func(milliseconds, received, sent float64) Needs {
		cpu := time.Duration(milliseconds * float64(time.Millisecond))
		coreCount := max(cpu.Seconds()/maxBlockDuration.Seconds(), cpu.Seconds()*load.BlocksPerSecond/maxUtilization)
		return Needs{
			CoreCount: int(math.Ceil(coreCount)), CPUPerBlock: cpu,
			ReceivedRate: received * packetFactor * load.BlocksPerSecond, SentRate: sent * packetFactor * load.BlocksPerSecond,
		}
	}
	e.Producer = newNeeds(20+0.35*serverCount+8*length/mebibyte, control, rows+control)
	e.Storage = newNeeds(20+0.2*serverCount+(5.5*length+1.5*forwarded)/mebibyte, rows+control, forwarded+control)
	// A sample leaves an exit, a middle and an entry, and reaches the last two.
	e.Relay = newNeeds(20+0.4*serverCount+0.3*subscriberCount+(6*length+8*replies)/mebibyte, rows+2*replies+control, 3*replies+control)
	e.Relay.CoreCount = max(e.Relay.CoreCount, int(math.Ceil(subscriberCount/subscribersPerCore)))
	e.Gateway = newNeeds(20+8*length/mebibyte, length, length)
	e.Wallet = newNeeds(0, replySize, walletSentPerBlock)
	e.Wallet.CoreCount, e.Wallet.CPUPerBlock = 0, walletCPUPerBlock

	// Any block may have the largest size, although fewer of them arrive.
	for role, needs := range map[roster.Role]*Needs{roster.RoleProducer: &e.Producer, roster.RoleStorage: &e.Storage, roster.RoleRelay: &e.Relay} {
		for _, geometry := range []square.Geometry{block, load.Block} {
			needs.Memory = max(needs.Memory, budget.GetFootprint(network, role, geometry, int(failoverFactor*subscriberCount)).GetResidentSize())
		}
	}
	e.Gateway.Memory = budget.GetGatewayResidentSize(network)

	sumBlocks := func(duration time.Duration, size int) int64 {
		return int64(min(float64(size)*math.Ceil(min(duration, network.Retention).Seconds()*load.BlocksPerSecond), math.MaxInt64/4))
	}
	getFileSize := func(shardCount int) int {
		return shardCount*block.ShardSize() + block.RootListSize() + fileSystemBlockSize
	}
	e.Producer.BlockDisk = budget.PendingSize
	e.Storage.BlockDisk = sumBlocks(network.Retention, getFileSize(len(custody.GetStorageShards(storageCount, 0))))
	e.Relay.BlockDisk = sumBlocks(budget.RelayShardRetention, getFileSize(len(custody.GetRelayShards(relayCount, 0))))
	e.Storage.LedgerDisk = sumBlocks(network.Retention, ledgerBytesPerBlock)
	e.Relay.LedgerDisk = e.Storage.LedgerDisk
	e.Wallet.BlockDisk = sumBlocks(budget.LightRetention, retained.GetMaxSize(block.BlockLength))
	e.ArchivePerMonth = (length + fileSystemBlockSize) * load.BlocksPerSecond * Month.Seconds()
	return e
}

// rebuildWalletCounts holds, by K, the most wallets with retained.MaxCellCount cells that the decoder needed in random trials.
var rebuildWalletCounts = map[int]int{16: 70, 32: 300, 64: 1300, 128: 5300, 256: 22_300}

// CountRebuildWallets returns how many wallets must upload their retained cells to rebuild a new block of geometry.
func CountRebuildWallets(geometry square.Geometry) int { return rebuildWalletCounts[geometry.K] }

package download

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/base/taskgroup"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/server/blockcache"
	"github.com/baltra/dasnet/internal/server/blocklimit"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/peerset"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/service/servicetest"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

var producerID = roster.NodeID{Role: roster.RoleProducer}

const linkCount = 4

// fixture is one relay's Table, and the links of a producer and of linkCount storage nodes that only send.
type fixture struct {
	*Table
	t       *testing.T
	senders []*transporttest.Mesh
	// verified receives the height of each verified block. OnBlock then waits for onBlockGate, if that is set.
	verified    chan uint64
	onBlockGate chan struct{}
	credits     chan bool // the relay's KindRelayCredit messages
}

func runFixture(t *testing.T, test func(*testing.T, *fixture)) {
	network, keys := rostertest.NewNetwork(t, 6, 6)
	network.MaxBytesPerSecond, network.BurstSize, network.BurstBlockCount = 1<<30, 1<<30, 32
	synctest.Test(t, func(t *testing.T) {
		hub := transporttest.NewHub(network)
		runtime := servicetest.NewRuntime(t, hub, network, keys[roster.NodeID{Role: roster.RoleRelay}], t.TempDir())
		records, err := ledger.Open(t.TempDir(), ledger.Options{Retention: time.Hour})
		requireNoError(t, err)
		defer records.Close()
		f := &fixture{t: t, verified: make(chan uint64, 64), credits: make(chan bool, 64)}
		f.Table = NewTable(Config{
			Runtime: runtime, Tasks: taskgroup.New(), Peers: peerset.New(runtime.Mesh, network), Ledger: records,
			Cache:   blockcache.New(runtime, records),
			Limiter: blocklimit.New(network, roster.RoleRelay, records, func(header.Hash) bool { return false }),
			Events: Events{
				AdmitPush: func(_ roster.NodeID, prefix dispersalproto.BlockPrefix) (*Download, error) {
					return f.startRecord(ledger.Record{Header: prefix.Header}), nil
				},
				OnBlock:       f.handleBlock,
				OnUnavailable: func(context.Context, ledger.Record, bool) {},
			},
		})
		defer f.Tasks.Close()
		runtime.Mesh.(service.ManagedMesh).Start()
		for _, id := range append(network.ListNodes(roster.RoleStorage)[:linkCount], producerID) {
			mesh := hub.Join(id)
			mesh.Handle(dispersalproto.KindRelayCredit, dispersalproto.RelayCreditSize, func(_ roster.NodeID, payload []byte) error {
				hasCredit, err := dispersalproto.DecodeRelayCredit(payload)
				f.credits <- hasCredit
				return err
			})
			mesh.Start()
			t.Cleanup(mesh.Close)
			f.senders = append(f.senders, mesh)
		}
		test(t, f)
	})
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (f *fixture) startRecord(record ledger.Record) *Download {
	record, _, _ = f.Ledger.Merge(record, nil)
	return f.Start(record)
}

func (f *fixture) handleBlock(block *blockcache.Block) error {
	if f.verified <- block.Header.Height; f.onBlockGate != nil {
		<-f.onBlockGate
	}
	f.Cache.RetainSquare(block)
	return nil
}

func (f *fixture) extendBlock(length int) *square.Square {
	extended, err := square.Extend(bytes.Repeat([]byte{1}, length))
	requireNoError(f.t, err)
	return extended
}

func newHeader(height uint64, blockLength int) header.Header {
	return header.Header{Height: height, Commitment: square.Commitment{BlockLength: blockLength}}
}

// sendShare queues one link's part of the K systematic rows.
func (f *fixture) sendShare(linkIndex int, height uint64, extended *square.Square) {
	f.sendFlaggedShare(linkIndex, height, extended, 0)
}

func (f *fixture) sendFlaggedShare(linkIndex int, height uint64, extended *square.Square, flags dispersalproto.RowFlags) {
	prefix := dispersalproto.BlockPrefix{Header: header.Header{Height: height, Commitment: extended.Commitment()}, Flags: flags}.Encode()
	for rowIndex := linkIndex; rowIndex < extended.Geometry().K; rowIndex += linkCount {
		row := extended.HalfRow(rowIndex)
		encoded := row.Append(nil)
		// The parts alias the square, so that the queues of all links count it once.
		f.senders[linkIndex].Send(f.Runtime.Self, dispersalproto.KindRows, transport.PriorityLow,
			prefix, bytes.Clone(encoded[:2]), row.Data, bytes.Clone(encoded[2+len(row.Data):]))
	}
}

func (f *fixture) requireVerified(expected ...uint64) {
	f.t.Helper()
	synctest.Wait()
	var actual []uint64
	for len(f.verified) > 0 {
		actual = append(actual, <-f.verified)
	}
	if slices.Sort(actual); !slices.Equal(actual, expected) {
		f.t.Fatalf("heights %v were verified, expected %v", actual, expected)
	}
}

func (f *fixture) requireNoRepair() {
	f.t.Helper()
	roundCount := servicetest.ReadMetric(f.t, f.Runtime, "dasnet_dispersal_pull_rounds_total", "")
	if evictionCount := servicetest.CountDrops(f.t, f.Runtime, "decoder_evicted"); evictionCount > 0 || roundCount > 0 {
		f.t.Errorf("%d evictions and %.0f pull rounds, expected none", evictionCount, roundCount)
	}
}

func TestLinksThatAreAheadOfTheDecodersWaitAndLoseNoRow(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const blockCount = 6
		largest := f.extendBlock(square.MaxBlockLength)
		for height := uint64(1); height <= blockCount; height++ {
			f.startRecord(ledger.Record{Header: header.Header{Height: height, Commitment: largest.Commitment()}, Certificate: header.Certificate{1}})
			for linkIndex := 1; linkIndex < linkCount; linkIndex++ {
				f.sendShare(linkIndex, height, largest)
			}
		}
		for height := uint64(1); height <= blockCount; height++ {
			time.Sleep(200 * time.Millisecond) // Link 0 is slow.
			if size := f.decoders.countBytes(); size > f.decoders.account.GetSize() {
				t.Errorf("decoders hold %d bytes, expected at most %d", size, f.decoders.account.GetSize())
			}
			f.sendShare(0, height, largest)
			f.requireVerified(height)
		}
		f.requireNoRepair()
	})
}

func TestRecoveredBlocksInDifferingOrdersBlockNeitherEachOtherNorANewBlock(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const newHeight = 5
		largest := f.extendBlock(square.MaxBlockLength)
		for height := uint64(1); height < newHeight; height++ {
			f.startRecord(ledger.Record{Header: header.Header{Height: height, Commitment: largest.Commitment()}, Certificate: header.Certificate{1}})
		}
		sendShares := func(heights []uint64, linkIndices ...int) {
			for _, height := range heights {
				flags := dispersalproto.RowsRepair
				if height == newHeight {
					flags = 0
				}
				for _, linkIndex := range linkIndices {
					f.sendFlaggedShare(linkIndex, height, largest, flags)
				}
				synctest.Wait()
			}
		}
		sendShares([]uint64{1, 2, 3}, 1, 2, 3) // They fill the decoders.
		sendShares([]uint64{4, newHeight}, 0)
		sendShares([]uint64{newHeight}, 1, 2, 3)
		time.Sleep(pollInterval)
		f.requireVerified(newHeight)
		sendShares([]uint64{3, 2, 1}, 0)
		sendShares([]uint64{4}, 1, 2, 3)
		f.requireVerified(1, 2, 3, 4)
		f.requireNoRepair()
		if size := f.savedRowBytes.GetUsedSize(); size != 0 {
			t.Errorf("%d bytes of rows are still buffered", size)
		}
	})
}

// startOffered starts the downloads of heights 1 to lastHeight, whose certificates only light nodes have.
func (f *fixture) startOffered(lastHeight uint64, extended *square.Square) {
	for height := uint64(1); height <= lastHeight; height++ {
		offered := header.Header{Height: height, Commitment: extended.Commitment()}
		f.Limiter.ExemptRecoveredBlock(offered)
		f.startRecord(ledger.Record{Header: offered})
	}
}

func TestOfferedBlocksBeyondAllBuffersDoNotBlockANewBlock(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const newHeight = 12
		largest := f.extendBlock(square.MaxBlockLength)
		f.startOffered(newHeight-1, largest)
		for height := uint64(1); height < newHeight; height++ {
			for linkIndex := 1; linkIndex < linkCount; linkIndex++ {
				f.sendFlaggedShare(linkIndex, height, largest, dispersalproto.RowsRepair)
			}
			synctest.Wait()
		}
		for linkIndex := range linkCount {
			f.sendShare(linkIndex, newHeight, largest)
		}
		time.Sleep(pollInterval)
		if f.requireVerified(newHeight); servicetest.CountDrops(t, f.Runtime, "row_buffer_full") == 0 {
			t.Error("no recovered row was dropped, expected the buffers to be full")
		}
	})
}

func TestNewBlockGetsADecoderBeforeRecoveredOnes(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const newHeight = 7
		largest := f.extendBlock(square.MaxBlockLength)
		f.startOffered(newHeight-1, largest)
		requireNoError(t, f.decodeSlots.Acquire(t.Context(), int64(min(maxConcurrentDecodes, runtime.GOMAXPROCS(0)))))
		for height := uint64(1); height <= newHeight; height++ {
			flags := dispersalproto.RowsRepair
			if height == newHeight {
				flags = 0
			}
			for linkIndex := range linkCount {
				f.sendFlaggedShare(linkIndex, height, largest, flags)
			}
			time.Sleep(2 * pollInterval)
		}
		f.Cancel(header.Header{Height: 1, Commitment: largest.Commitment()}.Hash()) // It frees one of the four decoders.
		time.Sleep(2 * pollInterval)
		if !f.Get(header.Header{Height: newHeight, Commitment: largest.Commitment()}.Hash()).getProgress().hasEnoughRows() {
			t.Error("the new block still waits for a decoder")
		}
	})
}

func TestRecoveredBlockDoesNotStallWhileNewBlocksOvertakeIt(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		extended := f.extendBlock(1 << 20)
		f.startOffered(1, extended)
		f.sendFlaggedShare(0, 1, extended, dispersalproto.RowsRepair)
		for height := uint64(2); height < 40; height++ {
			time.Sleep(50 * time.Millisecond)
			for linkIndex := range linkCount {
				f.sendShare(linkIndex, height, extended)
			}
			f.requireVerified(height)
		}
		f.requireNoRepair()
	})
}

func TestLowerHeightDoesNotWaitForBlocksThatAreQueuedBehindIt(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		largest := f.extendBlock(square.MaxBlockLength)
		for height := uint64(2); height <= 4; height++ {
			f.sendShare(0, height, largest)
		}
		synctest.Wait()
		small := f.extendBlock(16 << 10)
		for linkIndex := range linkCount {
			f.sendShare(linkIndex, 1, small)
		}
		f.requireVerified(1)
		f.requireNoRepair()
	})
}

func TestRelayWithdrawsItsCreditOnlyWhileItTrailsTheCertificates(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		requireCredits := func(expected ...bool) {
			t.Helper()
			f.UpdateCredit()
			synctest.Wait()
			var actual []bool
			for len(f.credits) > 0 {
				actual = append(actual, <-f.credits)
			}
			if !slices.Equal(actual, expected) {
				t.Fatalf("the relay reported %v, expected %v", actual, expected)
			}
		}
		f.onBlockGate = make(chan struct{})
		largest := f.extendBlock(square.MaxBlockLength)
		for height := uint64(1); height <= 2; height++ {
			for linkIndex := range linkCount {
				f.sendShare(linkIndex, height, largest)
			}
			f.requireVerified(height)
		}
		for height, expected := range [][]bool{nil, {false}} {
			requireCredits()
			f.startRecord(ledger.Record{Header: header.Header{Height: uint64(height + 1), Commitment: largest.Commitment()}, Certificate: header.Certificate{1}})
			requireCredits(expected...)
		}
		close(f.onBlockGate)
		requireCredits(true)

		for height := uint64(3); height <= 4; height++ { // These blocks never arrive.
			f.startRecord(ledger.Record{Header: newHeader(height, square.MaxBlockLength), Certificate: header.Certificate{1}})
		}
		requireCredits(false)
		time.Sleep(time.Second)
		requireCredits(true)
	})
}

func TestIdleDecodersAreBoundedAndEvictedFirst(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		var downloads []*Download
		addDecoder := func(idleDuration time.Duration, result charge) {
			d := newDownload(f.Table, newHeader(uint64(len(downloads)+1), 8<<20), originRecord, time.Now())
			d.charge = result
			requireNoError(t, d.createDecoder())
			d.progress.addCells(1, time.Now().Add(-idleDuration))
			d.progress.beginRound(time.Now().Add(-idleDuration), time.Second)
			downloads = append(downloads, d)
		}
		requireDecoders := func(expected string) {
			t.Helper()
			actual := ""
			for _, d := range downloads {
				actual += map[bool]string{false: "0", true: "1"}[d.decoder != nil]
			}
			if actual != expected {
				t.Fatalf("bitmap of the downloads with a decoder is %s, expected %s", actual, expected)
			}
		}
		for index := range 6 {
			addDecoder(time.Hour-time.Duration(index)*time.Minute, chargePriority)
		}
		downloads[0].progress.markMisencoded() // It is exempt until a rejection certificate exists.
		f.Maintain(time.Now())
		requireDecoders("101111")
		_, _, err := f.Ledger.Merge(ledger.Record{Header: downloads[0].header, RejectionCertificate: header.RejectionCertificate{1}}, nil)
		requireNoError(t, err)
		f.Maintain(time.Now())
		requireDecoders("001111")
		for range 10 {
			addDecoder(evictionDelay, chargeOrdinary)
		}
		requireDecoders("0000111111111111")
	})
}

func TestInputBeyondALimitIsCountedAndARepeatedOneIsNot(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		var d *Download
		for height := range uint64(MaxCount + 1) {
			d = f.Start(ledger.Record{Header: newHeader(height, 10_000)})
		}
		for rowIndex := range maxForwardedShares*d.geometry.K/f.Runtime.Network.Quorum() + 1 {
			d.reserveForwarding(0)
			d.reserveForwarding(rowIndex)
		}
		for _, reason := range []string{"download_evicted", "forwarding_limit"} {
			if count := servicetest.CountDrops(t, f.Runtime, reason); count != 1 {
				t.Errorf("%d drops for %s, expected 1", count, reason)
			}
		}
	})
}

func TestDamagedRowFileYieldsOnlyVerifiedRows(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		extended := f.extendBlock(100_000)
		rows := extended.HalfRow(2).Append(extended.HalfRow(1).Append(extended.HalfRow(0).Append(nil)))
		rows[len(rows)-1] ^= 1
		rejected := header.Header{Height: 1, Commitment: extended.Commitment()}
		if f.RestoreMisencoded(rejected, rows) || f.Get(rejected.Hash()).getProgress().rowCount != 2 {
			t.Error("expected a failure after 2 restored rows")
		}
	})
}

func TestEvictedBlockThatWaitsForTokensKeepsItsRowsUntilItIsDecoded(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		for height := uint64(100); f.Limiter.AdmitBlock(newHeader(height, 1), 1); {
			height++
		}
		extended := f.extendBlock(16 << 10)
		for linkIndex := range linkCount {
			f.sendShare(linkIndex, 1, extended)
		}
		f.requireVerified()
		d := f.Get(header.Header{Height: 1, Commitment: extended.Commitment()}.Hash())
		if d.evictDecoder(d); f.decoders.countBytes() != 0 {
			t.Fatal("the queued block has kept its decoder")
		}
		time.Sleep(3*f.Runtime.Network.MinBlockInterval + pollInterval)
		f.requireVerified(1)
		if f.savedRowBytes.GetUsedSize() != 0 {
			t.Error("savedRowBytes is in use after the block was decoded")
		}
	})
}

func TestUnsampledBlocksWithdrawARelaysCredit(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(time.Second)
		limit := f.decoders.account.GetSize() / 2
		for _, size := range []int{limit, limit + 1, 2 * limit, 0} {
			f.SetUnsampledBytes(size)
			time.Sleep(time.Second)
		}
		if count := len(f.credits); count != 2 || <-f.credits || !<-f.credits {
			t.Errorf("%d credit messages, expected a withdrawal and then a return", count)
		}
	})
}

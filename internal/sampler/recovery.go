package sampler

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// uploadRepeatDelay is how long a repeated call from the same entry is ignored.
	uploadRepeatDelay = 8 * time.Second
	// For recoveryCallLifetime, which exceeds the time for which exits hold cells, repeated uploads keep their exits.
	// These discard the duplicates, so storage nodes cannot count how often a cell's owner was called.
	recoveryCallLifetime = 18 * time.Second
	maxRecoveryCallCount = 128
	// maxOfferCount bounds the headers offered on one connection. Half are the newest, and half are random.
	maxOfferCount = 32
)

type recoveryCall struct {
	exits               []int // For the retained cells, in order of shard.
	entryIndex          int
	repeatAt, expiresAt time.Time
}

// handleRecoveryCall uploads each retained cell in an onion of its own.
func (s *Sampler) handleRecoveryCall(hash header.Hash) {
	b := s.blocks[hash]
	if b == nil || b.storedCellCount <= 0 || !s.hasEntry() {
		return
	}
	call := s.admitRecoveryCall(hash)
	if call == nil {
		return
	}
	var cells map[int]square.ProvenCell
	record, err := s.readRecord(getBlockKey(hash))
	if err == nil {
		cells, err = record.ProveCells(func(shardIndex int) int { return s.Secret.deriveStoredCellIndex(record, shardIndex) })
	}
	if err != nil {
		s.Logger.Warn("cannot read retained cells", "height", b.height, "error", err)
		return
	}
	paths, routed := s.chooseUploadPaths(call, len(cells)), make([]onion.RoutedCell, len(cells))
	for index, shardIndex := range slices.Sorted(maps.Keys(cells)) {
		routed[index] = onion.RoutedCell{Path: paths[index], Cell: cells[shardIndex].Append(nil)}
	}
	for index, upload := range onion.SealUploads(s.Network, hash, routed) {
		s.sendMessage(s.entry.connection, &lightproto.Upload{MiddleIndex: paths[index].Middle, Upload: upload})
	}
}

// admitRecoveryCall returns nil if the node has answered the call recently, or too many others.
func (s *Sampler) admitRecoveryCall(hash header.Hash) *recoveryCall {
	maps.DeleteFunc(s.recoveryCalls, func(_ header.Hash, call *recoveryCall) bool { return s.now.After(call.expiresAt) })
	call := s.recoveryCalls[hash]
	switch {
	case call == nil && len(s.recoveryCalls) < maxRecoveryCallCount:
		call = &recoveryCall{expiresAt: s.now.Add(recoveryCallLifetime)}
		s.recoveryCalls[hash] = call
	case call == nil || (call.entryIndex == s.entry.relayIndex && s.now.Before(call.repeatAt)):
		return nil
	}
	call.entryIndex, call.repeatAt = s.entry.relayIndex, s.now.Add(uploadRepeatDelay)
	return call
}

// chooseUploadPaths draws new middles, and exits for the cells that have no usable one in call.
//
// Storage nodes see each cell's exit, so two cells of one node must share an exit as often as those
// of two nodes. Each cell draws one of as many slots as there are live relays, and each distinct
// slot gets the next relay, which leaves the contacts at the end of the list unused.
func (s *Sampler) chooseUploadPaths(call *recoveryCall, cellCount int) []onion.Path {
	relays, previousExits := s.listUploadRelays(), call.exits
	paths := make([]onion.Path, cellCount)
	call.exits = make([]int, cellCount)
	var slots []int
	for index := range paths {
		slot := s.Random.IntN(len(relays) + 1)
		if !slices.Contains(slots, slot) {
			slots = append(slots, slot)
		}
		exitIndex := relays[slices.Index(slots, slot)%len(relays)]
		if index < len(previousExits) && slices.Contains(relays, previousExits[index]) {
			exitIndex = previousExits[index]
		}
		middles := removeElement(slices.Clone(relays), exitIndex)
		paths[index] = onion.Path{Entry: s.entry.relayIndex, Middle: middles[s.Random.IntN(len(middles))], Exit: exitIndex}
		call.exits[index] = exitIndex
	}
	return paths
}

// listUploadRelays returns the live relays besides the entry in random order, with the contacts last.
// At least two remain, because a roster has six and at most half count as down.
func (s *Sampler) listUploadRelays() []int {
	relays := slices.DeleteFunc(s.Random.Perm(len(s.relayRanks)), func(relayIndex int) bool {
		return relayIndex == s.entry.relayIndex || s.entry.isDown[relayIndex]
	})
	traits := s.listTraits()
	getPenalty := func(relayIndex int) int {
		return encodePenalties(traits[relayIndex].isContact, traits[relayIndex].wasContact)
	}
	slices.SortStableFunc(relays, func(a, b int) int { return getPenalty(a) - getPenalty(b) })
	return relays
}

// offerHeaders gives the entry headers that it lacks, so that recovery starts even if every server lost them.
func (s *Sampler) offerHeaders() {
	c := s.entry.connection
	var lacking []*block
	for _, b := range s.blocks {
		if b.storedCellCount > 0 && b.status != StatusRejected && (b.height > c.head || b.height < c.oldestHeight) {
			lacking = append(lacking, b)
		}
	}
	slices.SortFunc(lacking, func(a, b *block) int { return cmp.Compare(b.height, a.height) })
	older := lacking[min(len(lacking), maxOfferCount/2):]
	s.Random.Shuffle(len(older), func(i, j int) { older[i], older[j] = older[j], older[i] })
	for _, b := range lacking[:min(len(lacking), maxOfferCount)] {
		if record, err := s.readRecord(getBlockKey(b.hash)); err == nil {
			s.sendMessage(c, &lightproto.Offer{Header: record.Header})
		}
	}
}

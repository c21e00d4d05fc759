package sampler

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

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
	recoveryCallLifetime = 26 * time.Second
	// omissionLifetime is how long a node remembers that it omitted a block. It exceeds the time between two calls.
	omissionLifetime = 2 * time.Minute
	// An entry can make a node answer for calledBlockBurst blocks at once, and for calledBlockRate per second.
	calledBlockRate, calledBlockBurst = 16, 192
	// Up to maxSeparateBlockCount called blocks get separate uploads. The key agreements of more would endanger P1's deadline.
	// From minSharingRelayCount relays on, one exit receives too few uploads for shared ones to approach the bound of P5.
	maxSeparateBlockCount, minSharingRelayCount = 4, 32
	// pruneDelay is how long a call postpones pruning. It exceeds the time between two calls.
	pruneDelay = 2 * time.Minute
)

// uploadHistory remembers the answers to recent recovery calls.
type uploadHistory struct {
	answers map[header.Hash]callAnswer
	// repeatEndsAt is omissionLifetime after the last answer. Until then, new exits are random.
	repeatEndsAt time.Time
	// The quotas are separate, so that neither the entry nor a standby can spend the other's.
	quota, standbyQuota *rate.Limiter
	// standby is the only standby whose calls are answered until standbyEndsAt.
	standby       *connection
	standbyEndsAt time.Time
	// postponedPruneAt is the pruneAt after the last call. Until the node prunes, calls cannot move it beyond pruneDeadline.
	postponedPruneAt, pruneDeadline time.Time
}

type callAnswer struct {
	exits                                []int // For the retained cells, in order of shard.
	entryIndex                           int
	repeatAt, standbyRepeatAt, expiresAt time.Time
}

func newUploadHistory() uploadHistory {
	return uploadHistory{
		answers: map[header.Hash]callAnswer{},
		quota:   rate.NewLimiter(calledBlockRate, calledBlockBurst), standbyQuota: rate.NewLimiter(calledBlockRate, calledBlockBurst),
	}
}

// heldBlock is a called block of which the node retains cells.
type heldBlock struct {
	onion.CalledBlock
	slotIndex int
	// previous is the zero value unless the node has answered a call for the block within recoveryCallLifetime.
	previous callAnswer
}

// isUploadStandby reports whether the node answers the calls of standby c. The choice is random,
// because a colluding standby could always call first.
func (s *Sampler) isUploadStandby(c *connection) bool {
	if s.hasPassed(s.uploads.standbyEndsAt) {
		standbys := slices.DeleteFunc(slices.Clone(s.connections), func(other *connection) bool {
			return other == s.entry.connection || !other.isOpen()
		})
		if len(standbys) == 0 {
			return false
		}
		s.uploads.standby, s.uploads.standbyEndsAt = standbys[s.Random.IntN(len(standbys))], s.now.Add(recoveryCallLifetime)
	}
	return c == s.uploads.standby
}

// handleRecoveryCall answers a call through c unless it is repeated too soon. The answer to a standby
// does not depend on that to the entry, which may never call, or discard the uploads.
func (s *Sampler) handleRecoveryCall(c *connection, called onion.CalledBlocks) {
	isEntry, quota := c == s.entry.connection, s.uploads.quota
	if !isEntry {
		if quota = s.uploads.standbyQuota; !s.isUploadStandby(c) {
			return
		}
	}
	// A new node's spare keys cost the relays over twice as much as a node's uploads, and no verdict awaits them.
	if s.prepareAt.Sub(s.now) < repairDelay {
		s.prepareAt = s.addJitter(repairDelay)
	}
	held := s.listHeldBlocks(called)
	if slices.ContainsFunc(held, func(b heldBlock) bool { return s.blocks[b.HeaderHash].status == StatusAvailable }) {
		s.postponePruning()
	}
	isDue := func(b heldBlock) bool {
		if !isEntry {
			return s.hasPassed(b.previous.standbyRepeatAt)
		}
		return b.previous.entryIndex != s.entry.relayIndex || !s.now.Before(b.previous.repeatAt)
	}
	if !s.hasEntry() || !slices.ContainsFunc(held, isDue) || !quota.AllowN(s.now, len(called)) {
		return
	}
	partialGroups := s.listPartialGroups(called, held)
	for blocks := range slices.Chunk(called, s.countBlocksPerUpload(len(called))) {
		s.uploadCells(c, blocks, partialGroups)
	}
	s.uploads.repeatEndsAt = s.now.Add(omissionLifetime)
}

// countBlocksPerUpload returns how many of calledCount blocks share an upload, whose exit links their cells.
func (s *Sampler) countBlocksPerUpload(calledCount int) int {
	if calledCount <= maxSeparateBlockCount && len(s.relayRanks) < minSharingRelayCount {
		return 1
	}
	return calledCount
}

// uploadCells sends one upload for each cell of a block. Upload i carries cell i of every called block.
func (s *Sampler) uploadCells(c *connection, called onion.CalledBlocks, partialGroups []uint64) {
	var cellsByUpload [][][]byte
	var previousExits []int
	held := s.listHeldBlocks(called)
	isOmitted := func(b heldBlock) bool {
		return b.previous.expiresAt.IsZero() && slices.Contains(partialGroups, b.Height/onion.GroupLength)
	}
	for _, b := range held {
		if len(b.previous.exits) > len(previousExits) {
			previousExits = b.previous.exits
		}
		if isOmitted(b) {
			s.uploads.answers[b.HeaderHash] = callAnswer{expiresAt: s.now.Add(omissionLifetime)}
			continue
		}
		for index, cell := range s.encodeRetainedCells(b.CalledBlock) {
			if index == len(cellsByUpload) {
				cellsByUpload = append(cellsByUpload, make([][]byte, len(called)))
			}
			cellsByUpload[index][b.slotIndex] = cell
		}
	}
	// A restart makes a node forget its answer. It must draw the same exits again, or storage nodes would get its cells twice.
	exitRandom := s.Random
	if s.hasPassed(s.uploads.repeatEndsAt) {
		exitRandom = rand.New(rand.NewChaCha8(s.Secret.deriveKey("upload exits", called[0].HeaderHash[:])))
	}
	var exits []int
	for index, path := range s.chooseUploadPaths(exitRandom, c.relayIndex, previousExits, len(cellsByUpload)) {
		upload := onion.SealUpload(s.Network, path, called, cellsByUpload[index])
		s.sendMessage(c, &lightproto.Upload{MiddleIndex: path.Middle, Upload: upload})
		exits = append(exits, path.Exit)
	}
	for _, b := range slices.DeleteFunc(held, isOmitted) {
		answer := b.previous
		answer.exits, answer.expiresAt = exits, cmp.Or(answer.expiresAt, s.now.Add(recoveryCallLifetime))
		if c == s.entry.connection {
			answer.entryIndex, answer.repeatAt = c.relayIndex, s.now.Add(uploadRepeatDelay)
		} else {
			answer.standbyRepeatAt = s.now.Add(uploadRepeatDelay)
		}
		s.uploads.answers[b.HeaderHash] = answer
	}
}

// postponePruning keeps the oldest cells while servers recover newer blocks first. It at most
// doubles the node's retention, and no verdict outlasts the network's retention because of it.
func (s *Sampler) postponePruning() {
	if !s.pruneAt.Equal(s.uploads.postponedPruneAt) {
		s.uploads.pruneDeadline = s.now.Add(min(s.Retention, s.Network.Retention-s.Retention))
	}
	if pruneAt := selectEarlierTime(s.now.Add(pruneDelay), s.uploads.pruneDeadline); pruneAt.After(s.pruneAt) {
		s.pruneAt = pruneAt
	}
	s.uploads.postponedPruneAt = s.pruneAt
}

func (s *Sampler) listHeldBlocks(called onion.CalledBlocks) (held []heldBlock) {
	maps.DeleteFunc(s.uploads.answers, func(_ header.Hash, answer callAnswer) bool { return s.now.After(answer.expiresAt) })
	for index, calledBlock := range called {
		if b := s.blocks[calledBlock.HeaderHash]; b != nil && b.storedCellCount > 0 && b.height == calledBlock.Height {
			held = append(held, heldBlock{CalledBlock: calledBlock, slotIndex: index, previous: s.uploads.answers[b.hash]})
		}
	}
	return held
}

// listPartialGroups returns the aligned groups of heights in which the node's blocks begin or end, while the called ones
// continue. An exit sees which slots are empty, so a first answer omits these groups, and shows no more than a circuit does
// of when the node joined or left. Lacking only the highest block shows nothing: the outage may have interrupted its samples.
func (s *Sampler) listPartialGroups(called onion.CalledBlocks, held []heldBlock) (groups []uint64) {
	first, last, highest := held[0].Height, held[0].Height, uint64(0)
	for _, b := range s.blocks {
		if b.storedCellCount > 0 {
			first = min(first, b.height)
		}
	}
	for _, b := range held {
		last = max(last, b.Height)
	}
	for _, b := range called {
		highest = max(highest, b.Height)
	}
	for _, b := range called {
		group := b.Height / onion.GroupLength
		if b.Height < first && group == first/onion.GroupLength || b.Height > last && group == last/onion.GroupLength && highest > last+1 {
			groups = append(groups, group)
		}
	}
	return groups
}

// encodeRetainedCells returns the proven cells of a block in order of shard.
func (s *Sampler) encodeRetainedCells(called onion.CalledBlock) (encoded [][]byte) {
	var cells map[int]square.ProvenCell
	record, err := s.readRecord(getBlockKey(called.HeaderHash))
	if err == nil && record.Header.Commitment.Geometry().ProvenCellSize() == called.CellSize {
		cells, err = record.ProveCells(func(shardIndex int) int { return s.Secret.deriveStoredCellIndex(record, shardIndex) })
	}
	if err != nil {
		s.Logger.Warn("cannot read retained cells", "height", called.Height, "error", err)
	}
	for _, shardIndex := range slices.Sorted(maps.Keys(cells)) {
		encoded = append(encoded, cells[shardIndex].Append(make([]byte, 0, called.CellSize)))
	}
	return encoded
}

// chooseUploadPaths draws new middles, and exits for the cells that have no usable one in previousExits.
//
// Storage nodes see each cell's exit, so two cells of one node must share an exit as often as those
// of two nodes. Each cell draws one of as many slots as there are live relays, and each distinct
// slot gets the next relay, which leaves the contacts at the end of the list unused.
func (s *Sampler) chooseUploadPaths(exitRandom *rand.Rand, entryIndex int, previousExits []int, cellCount int) []onion.Path {
	relays := s.listUploadRelays(exitRandom, entryIndex)
	paths := make([]onion.Path, cellCount)
	var slots []int
	for index := range paths {
		slot := exitRandom.IntN(len(relays) + 1)
		if !slices.Contains(slots, slot) {
			slots = append(slots, slot)
		}
		exitIndex := relays[slices.Index(slots, slot)%len(relays)]
		if index < len(previousExits) && slices.Contains(relays, previousExits[index]) {
			exitIndex = previousExits[index]
		}
		middles := removeElement(slices.Clone(relays), exitIndex)
		paths[index] = onion.Path{Entry: entryIndex, Middle: middles[s.Random.IntN(len(middles))], Exit: exitIndex}
	}
	return paths
}

// listUploadRelays returns the live relays besides entryIndex in random order, with the contacts last.
// At least two remain, because a roster has six and at most half count as down.
func (s *Sampler) listUploadRelays(random *rand.Rand, entryIndex int) []int {
	relays := slices.DeleteFunc(random.Perm(len(s.relayRanks)), func(relayIndex int) bool {
		return relayIndex == entryIndex || s.entry.isDown[relayIndex]
	})
	traits := s.listTraits()
	getPenalty := func(relayIndex int) int {
		return encodePenalties(traits[relayIndex].isContact, traits[relayIndex].wasContact)
	}
	slices.SortStableFunc(relays, func(a, b int) int { return getPenalty(a) - getPenalty(b) })
	return relays
}

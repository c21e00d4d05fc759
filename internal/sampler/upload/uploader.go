// Package upload gives servers what a light node retains of a block that they have lost: its header in an offer,
// and its cells in answer to a recovery call. Neither needs a subscription. docs/formats/uploads.md gives the rules.
package upload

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
	"github.com/baltra/dasnet/internal/sampler/connections"
	"github.com/baltra/dasnet/internal/sampler/failover"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/store"
	"github.com/baltra/dasnet/internal/sampler/verdict"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// RepeatDelay is how long a repeated call is ignored.
	RepeatDelay = 8 * time.Second
	// For CallLifetime, which exceeds the time for which exits hold cells, repeated uploads keep their exits.
	// These discard the duplicates, so storage nodes cannot count how often a cell's owner was called.
	CallLifetime = 26 * time.Second
	// omissionLifetime is how long a node remembers that it omitted a block. It exceeds the time between two calls.
	omissionLifetime = 2 * time.Minute
	// An entry can make a node answer for CalledBlockBurst blocks at once, and for calledBlockRate per second.
	calledBlockRate, CalledBlockBurst = 16, 192
	// Up to maxSeparateBlockCount called blocks get separate uploads. The key agreements of more would endanger P1's deadline.
	// From minSharingRelayCount relays on, one exit receives too few uploads for shared ones to approach the bound of P5.
	maxSeparateBlockCount, minSharingRelayCount = 4, 32
)

// role is that of a calling relay. Each has its own quota and repeat delay, because the entry may never call, or discard the uploads.
type role int

const (
	roleEntry role = iota // Or any relay, while the node has no entry.
	roleStandby
	roleCount
)

// Uploader remembers the answers to recent recovery calls, and the headers that wait to be offered.
type Uploader struct {
	*step.Environment
	store       *store.Store
	connections *connections.Table
	blocks      *verdict.Table
	failover    *failover.Manager

	answers map[header.Hash]answer
	// repeatEndsAt is omissionLifetime after the last answer. Until then, new exits are random.
	repeatEndsAt time.Time
	quotas       [roleCount]*rate.Limiter
	// standby is the only standby whose calls are answered until standbyEndsAt.
	standby       *connections.Connection
	standbyEndsAt time.Time
	offerSchedule
}

type answer struct {
	exits      []int // For the retained cells, in order of shard.
	entryIndex int
	repeatAt   [roleCount]time.Time
	expiresAt  time.Time
}

// call is a recovery call that the node answers.
type call struct {
	caller *connections.Connection
	role   role
	isDown func(relayIndex int) bool
	// partialGroups is the result of listPartialGroups.
	partialGroups []uint64
}

// heldBlock is a called block of which the node retains cells.
type heldBlock struct {
	onion.CalledBlock
	slotIndex int
	// previous is the zero value unless the node has answered a call for the block within CallLifetime.
	previous answer
}

// New returns an Uploader that has answered no call.
func New(environment *step.Environment, stored *store.Store, table *connections.Table, blocks *verdict.Table, manager *failover.Manager) *Uploader {
	return &Uploader{
		Environment: environment, store: stored, connections: table, blocks: blocks, failover: manager, answers: map[header.Hash]answer{},
		quotas: [roleCount]*rate.Limiter{rate.NewLimiter(calledBlockRate, CalledBlockBurst), rate.NewLimiter(calledBlockRate, CalledBlockBurst)},
	}
}

// isChosenStandby reports whether the node answers the calls of standby c. The choice is random,
// because a colluding standby could always call first.
func (u *Uploader) isChosenStandby(c *connections.Connection) bool {
	if u.HasPassed(u.standbyEndsAt) && c.IsOpen() {
		standbys := slices.DeleteFunc(slices.Clone(u.connections.List()), func(other *connections.Connection) bool { return !u.connections.IsStandby(other) })
		u.standby, u.standbyEndsAt = standbys[u.Random.IntN(len(standbys))], u.Now.Add(CallLifetime)
	}
	return c == u.standby
}

// HandleCall answers a call through c, unless it is repeated too soon.
func (u *Uploader) HandleCall(c *connections.Connection, message *lightproto.RecoveryCall) {
	current, called, hasEntry := call{caller: c, isDown: u.failover.IsDown}, message.Blocks, u.connections.HasEntry()
	if !hasEntry {
		isDown := u.failover.LimitDownRelays(connections.GetFaultLimit(len(u.Network.Relays)), message.DownRelays.Has)
		current.isDown = func(relayIndex int) bool { return isDown[relayIndex] }
	} else if c != u.connections.Entry() {
		if current.role = roleStandby; !u.isChosenStandby(c) {
			return
		}
	}
	held := u.listHeldBlocks(called)
	if slices.ContainsFunc(held, func(b heldBlock) bool { return u.blocks.Find(b.HeaderHash).IsAvailable() }) {
		u.store.PostponePruning()
	}
	isDue := func(b heldBlock) bool {
		isNewEntry := hasEntry && current.role == roleEntry && b.previous.entryIndex != c.RelayIndex
		return isNewEntry || u.HasPassed(b.previous.repeatAt[current.role])
	}
	if !slices.ContainsFunc(held, isDue) || !u.quotas[current.role].AllowN(u.Now, len(called)) {
		return
	}
	current.partialGroups = u.listPartialGroups(called, held)
	blocksPerUpload := len(called) // The exit of an upload links its cells.
	if len(called) <= maxSeparateBlockCount && len(u.Network.Relays) < minSharingRelayCount {
		blocksPerUpload = 1
	}
	for blocks := range slices.Chunk(called, blocksPerUpload) {
		u.uploadCells(current, blocks)
	}
	u.repeatEndsAt = u.Now.Add(omissionLifetime)
}

// uploadCells sends one upload for each cell of a block. Upload i carries cell i of every called block.
func (u *Uploader) uploadCells(current call, called onion.CalledBlocks) {
	var cellsByUpload [][][]byte
	var previousExits, exits []int
	held := u.listHeldBlocks(called)
	isOmitted := func(b heldBlock) bool {
		return b.previous.expiresAt.IsZero() && slices.Contains(current.partialGroups, b.Height/onion.GroupLength)
	}
	for _, b := range held {
		if len(b.previous.exits) > len(previousExits) {
			previousExits = b.previous.exits
		}
		if isOmitted(b) {
			u.answers[b.HeaderHash] = answer{expiresAt: u.Now.Add(omissionLifetime)}
			continue
		}
		for index, cell := range u.encodeRetainedCells(b.CalledBlock) {
			if index == len(cellsByUpload) {
				cellsByUpload = append(cellsByUpload, make([][]byte, len(called)))
			}
			cellsByUpload[index][b.slotIndex] = cell
		}
	}
	// A restart makes a node forget its answer. It must draw the same exits again, or storage nodes would get its cells twice.
	exitRandom := u.Random
	if u.HasPassed(u.repeatEndsAt) {
		exitRandom = u.Secret.NewExitGenerator(called[0].HeaderHash)
	}
	for index, path := range u.choosePaths(current, exitRandom, previousExits, len(cellsByUpload)) {
		u.connections.SendMessage(current.caller, &lightproto.Upload{MiddleIndex: path.Middle, Upload: onion.SealUpload(u.Network, path, called, cellsByUpload[index])})
		exits = append(exits, path.Exit)
	}
	for _, b := range slices.DeleteFunc(held, isOmitted) {
		updated := b.previous
		updated.exits, updated.expiresAt, updated.repeatAt[current.role] = exits, cmp.Or(updated.expiresAt, u.Now.Add(CallLifetime)), u.Now.Add(RepeatDelay)
		if current.role == roleEntry {
			updated.entryIndex = current.caller.RelayIndex
		}
		u.answers[b.HeaderHash] = updated
	}
}

func (u *Uploader) listHeldBlocks(called onion.CalledBlocks) (held []heldBlock) {
	maps.DeleteFunc(u.answers, func(_ header.Hash, stored answer) bool { return u.Now.After(stored.expiresAt) })
	for index, calledBlock := range called {
		if b := u.blocks.Find(calledBlock.HeaderHash); b != nil && b.HasStoredCells() && b.Height == calledBlock.Height {
			held = append(held, heldBlock{CalledBlock: calledBlock, slotIndex: index, previous: u.answers[b.Hash]})
		}
	}
	return held
}

// listPartialGroups returns the aligned groups of heights in which the node's blocks begin or end, while the called ones
// continue. An exit sees which slots are empty, so a first answer omits these groups, and shows no more than a circuit does
// of when the node joined or left. Lacking only the highest block shows nothing: the outage may have interrupted its samples.
func (u *Uploader) listPartialGroups(called onion.CalledBlocks, held []heldBlock) (groups []uint64) {
	first, last, highest := held[0].Height, held[0].Height, uint64(0)
	for b := range u.blocks.All() {
		if b.HasStoredCells() {
			first = min(first, b.Height)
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
func (u *Uploader) encodeRetainedCells(called onion.CalledBlock) (encoded [][]byte) {
	var cells map[int]square.ProvenCell
	record, err := u.store.ReadRecord(called.HeaderHash)
	if err == nil && record.Header.Commitment.Geometry().ProvenCellSize() == called.CellSize {
		cells, err = record.ProveCells(func(shardIndex int) int { return u.Secret.DeriveStoredCellIndex(record, shardIndex) })
	}
	if err != nil {
		u.Logger.Warn("cannot read retained cells", "height", called.Height, "error", err)
	}
	for _, shardIndex := range slices.Sorted(maps.Keys(cells)) {
		encoded = append(encoded, cells[shardIndex].Append(make([]byte, 0, called.CellSize)))
	}
	return encoded
}

// choosePaths draws new middles, and exits for the cells that have no usable one in previousExits. It uses no weights.
//
// Storage nodes see each cell's exit, so two cells of one node must share an exit as often as those
// of two nodes. Each cell draws one of as many slots as there are live relays, and each distinct
// slot gets the next relay, which leaves the contacts at the end of the list unused.
func (u *Uploader) choosePaths(current call, exitRandom *rand.Rand, previousExits []int, cellCount int) []onion.Path {
	// At least two relays remain, because a roster has six and at most half count as down.
	relays := slices.DeleteFunc(exitRandom.Perm(len(u.Network.Relays)), func(relayIndex int) bool {
		return relayIndex == current.caller.RelayIndex || current.isDown(relayIndex)
	})
	getPenalty := func(relayIndex int) int {
		return step.EncodePenalties(u.connections.IsContact(relayIndex), u.connections.WasContact(relayIndex))
	}
	slices.SortStableFunc(relays, func(a, b int) int { return getPenalty(a) - getPenalty(b) })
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
		middles := step.RemoveElement(slices.Clone(relays), exitIndex)
		paths[index] = onion.Path{Entry: current.caller.RelayIndex, Middle: middles[u.Random.IntN(len(middles))], Exit: exitIndex}
	}
	return paths
}

package sampler

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

// replyDeadline is how long simulated relays wait before they send a dummy for a missing reply.
const replyDeadline = 2 * time.Second

// testRelay is one relay's side of the node's connection. Its zero value is honest and prompt.
type testRelay struct {
	// readyAt is when the relay starts to admit subscribers.
	readyAt time.Time
	// greetingDelay is how long a dial takes.
	greetingDelay time.Duration

	// isKilled refuses dials. isSilent leaves everything unread until it is cleared.
	isKilled, isSilent bool
	// isReportedDown is what the other relays say about this one.
	isReportedDown bool
	// reportsFalsely makes the relay answer each Monitor at once.
	reportsFalsely bool
	// busyUntil is when the relay has time for a subscriber.
	busyUntil time.Time
	isFull    bool
	// omitsAges makes the relay send no CertificateAges.
	omitsAges bool
	// isLate makes the relay deliver no block and end no reply. endsNoReply only omits the dummies.
	isLate, endsNoReply bool
	prunedHeight        uint64
	// alterMessage may change what the relay sends, or drop it by returning nil.
	alterMessage func(lightproto.Message) lightproto.Message

	isConnected, isSubscribed bool
	circuits                  []testCircuit
	monitor                   *lightproto.Monitor
	deliveredHeight           uint64
	unread                    []func()
}

// testCircuit is an opened request, as all three relays together see it.
type testCircuit struct {
	onion.Request
	id   uint16
	keys onion.Keys
}

func (c testCircuit) usesRelay(isSelected func(relayIndex int) bool) bool {
	return slices.ContainsFunc([]int{c.Entry, c.Middle, c.Exit}, isSelected)
}

func (c testCircuit) listCells(b *testBlock) [onion.ShardsPerClass]onion.Cell {
	return c.DeriveCells(b.Header.Height, b.hash, b.cells.Geometry())
}

func serveHonestly(c testCircuit, b *testBlock) (samples []byte) {
	for _, cell := range c.listCells(b) {
		samples = b.cells.AppendSample(samples, cell.ShardIndex, cell.CellIndex)
	}
	return samples
}

// dropReplies makes the circuits for which shouldDrop is true stay silent.
func (s *simulation) dropReplies(shouldDrop func(testCircuit, *testBlock) bool) {
	s.serveSamples = func(c testCircuit, b *testBlock) []byte {
		if shouldDrop(c, b) {
			return nil
		}
		return serveHonestly(c, b)
	}
}

func (s *simulation) isStopped(relayIndex int) bool {
	return s.relays[relayIndex].isKilled || s.relays[relayIndex].isSilent
}

func (s *simulation) deliverMessage(relayIndex int, message lightproto.Message) {
	if alter := s.relays[relayIndex].alterMessage; alter != nil {
		message = alter(message)
	}
	if message != nil {
		s.radio.recordTraffic(s.clock)
		s.HandleData(s.clock, relayIndex, lightproto.Append(nil, message))
	}
}

// deliverReplies sends the replies that exist at once, and dummies for the others after replyDeadline.
func (s *simulation) deliverReplies(entryIndex int, b *testBlock, circuits ...testCircuit) {
	relay, exitReplySize := s.relays[entryIndex], onion.GetExitReplySize(b.cells.Geometry())
	replies := &lightproto.Replies{HeaderHash: b.hash, ReplySize: exitReplySize + onion.MiddleReplyOverhead}
	dummies := *replies
	for _, c := range circuits {
		if !c.Heights.Contains(b.Header.Height) || relay.isLate {
			continue
		}
		reply, target := make([]byte, exitReplySize), &dummies
		if samples := s.serveSamples(c, b); samples != nil && !c.usesRelay(s.isStoppedAsHop) {
			reply, target = c.keys.Exit.SealReply(nil, &b.hash, samples), replies
		}
		reply = c.keys.Middle.WrapReply(nil, 0, reply)
		if s.isStoppedAsHop(c.Middle) || s.isObstructing(c.Entry) || s.isObstructing(c.Middle) {
			clear(reply)
		}
		target.Add(c.id, reply)
	}
	if len(replies.Entries) > 0 {
		s.deliverMessage(entryIndex, replies)
	}
	if node := s.Sampler; len(dummies.Entries) > 0 && b.Certificate != nil && !relay.endsNoReply {
		s.timers = append(s.timers, testTimer{s.clock.Add(replyDeadline), func() {
			if relay.isSubscribed && node == s.Sampler {
				relay.unread = append(relay.unread, func() { s.deliverMessage(entryIndex, &dummies) })
			}
		}})
	}
}

// publishBlock makes the entry announce b, and push its samples on every open circuit.
func (s *simulation) publishBlock(b *testBlock) *testBlock {
	s.published, b.publishedAt = append(s.published, b), s.clock
	for relayIndex, relay := range s.relays {
		if relay.isSubscribed {
			relay.unread = append(relay.unread, func() {
				s.deliverMessage(relayIndex, &b.Announcement)
				s.deliverReplies(relayIndex, b, relay.circuits...)
			})
		}
	}
	s.settleEvents()
	return b
}

// killRelays closes the connections of the selected relays, and lets the others report them.
func (s *simulation) killRelays(isSelected func(relayIndex int) bool) {
	for relayIndex, relay := range s.relays {
		if isSelected(relayIndex) {
			relay.isKilled = true
			relay.closeConnection()
			s.HandleDisconnect(s.clock, relayIndex)
		}
	}
	s.reportDown(isSelected)
}

// reportDown makes the running relays find the selected ones down, and end the circuits through them.
func (s *simulation) reportDown(isSelected func(relayIndex int) bool) {
	for relayIndex, relay := range s.relays {
		relay.isReportedDown = isSelected(relayIndex)
	}
	for relayIndex, relay := range s.relays {
		if !relay.isSubscribed || relay.isSilent {
			continue
		}
		s.deliverMessage(relayIndex, s.newHints())
		for _, c := range relay.circuits {
			if c.usesRelay(isSelected) {
				s.deliverMessage(relayIndex, &lightproto.CircuitStatus{CircuitID: c.id})
			}
		}
		relay.circuits = slices.DeleteFunc(relay.circuits, func(c testCircuit) bool { return c.usesRelay(isSelected) })
	}
	s.settleEvents()
}

func (r *testRelay) closeConnection() {
	r.isConnected, r.isSubscribed = false, false
	r.circuits, r.unread, r.monitor = nil, nil, nil
}

func (s *simulation) newHints() *lightproto.Hints {
	hints := &lightproto.Hints{Incarnations: make([]onion.Incarnation, len(s.relays)), Weights: s.weights}
	for relayIndex, relay := range s.relays {
		if !relay.isReportedDown {
			hints.Incarnations[relayIndex] = onion.Incarnation(1 + relayIndex + s.restartCount*len(s.relays))
		}
	}
	return hints
}

func (s *simulation) newStatus(relay *testRelay) *lightproto.Status {
	var down []int
	for relayIndex, other := range s.relays {
		if other.isReportedDown {
			down = append(down, relayIndex)
		}
	}
	status := &lightproto.Status{
		Head: relay.prunedHeight, Pruned: relay.prunedHeight, DownRelays: wire.NewBitmap(len(s.relays), down),
	}
	for _, b := range s.published {
		if b.Certificate != nil {
			status.Head = max(status.Head, b.Header.Height)
		}
	}
	if !relay.isLate {
		relay.deliveredHeight = status.Head
	}
	status.Delivered = relay.deliveredHeight
	return status
}

func (s *simulation) announceHeights(relayIndex int, firstHeight, lastHeight uint64) {
	for _, b := range s.published {
		if height := b.Header.Height; firstHeight <= height && height <= lastHeight && height > s.relays[relayIndex].prunedHeight {
			s.deliverMessage(relayIndex, &b.Announcement)
		}
	}
}

func (s *simulation) startDial(relayIndex int) {
	relay := s.relays[relayIndex]
	connect := func() { relay.unread = []func(){func() { s.acceptConnection(relayIndex) }} }
	if relay.greetingDelay == 0 {
		connect()
		return
	}
	s.timers = append(s.timers, testTimer{s.clock.Add(relay.greetingDelay), connect})
	slices.SortStableFunc(s.timers, func(a, b testTimer) int { return a.dueAt.Compare(b.dueAt) })
}

func (s *simulation) acceptConnection(relayIndex int) {
	relay := s.relays[relayIndex]
	if relay.isKilled {
		s.HandleDisconnect(s.clock, relayIndex)
		return
	}
	relay.isConnected = true
	for _, fraud := range s.frauds {
		s.deliverMessage(relayIndex, fraud.NewNotice())
	}
	s.deliverMessage(relayIndex, s.newStatus(relay))
}

func (s *simulation) answerMessage(relayIndex int, message lightproto.Message) {
	relay := s.relays[relayIndex]
	status := s.newStatus(relay)
	switch typed := message.(type) {
	case *lightproto.Subscribe:
		s.answerSubscribe(relayIndex, typed, status.Head)
	case *lightproto.Poll:
		s.pollCount++
		s.announceHeights(relayIndex, max(typed.Head+1, status.Head), status.Head)
		s.deliverMessage(relayIndex, status)
	case *lightproto.Monitor:
		relay.monitor = typed
	case *lightproto.Open:
		s.acceptCircuit(relayIndex, typed)
	case *lightproto.Prepare:
		s.acceptPreparation(relayIndex, typed)
	case *lightproto.Close:
		relay.circuits = slices.DeleteFunc(relay.circuits, func(c testCircuit) bool { return c.id == typed.CircuitID })
	case *lightproto.GetHeaders:
		s.announceHeights(relayIndex, typed.Heights.First, typed.Heights.Last)
		s.reportUnusedHeights(relayIndex, typed.Heights)
	case *lightproto.GetAges:
		s.reportCertificateAges(relayIndex)
	case *lightproto.GetMissingHeights:
		s.reportMissingHeights(relayIndex)
	case *lightproto.GetRecord:
		s.answerGetRecord(relayIndex, typed.HeaderHash)
	case *lightproto.GetFraudParts:
		s.answerGetFraudParts(relayIndex, typed)
	default:
		s.uplink = append(s.uplink, message)
	}
}

func (s *simulation) answerMonitors() {
	for relayIndex, relay := range s.relays {
		if monitor := relay.monitor; monitor != nil && !relay.isSilent && (relay.reportsFalsely || s.relays[monitor.EntryIndex].isReportedDown) {
			relay.monitor = nil
			downRelays := s.newStatus(relay).DownRelays
			if relay.reportsFalsely {
				downRelays = wire.NewBitmap(len(s.relays), []int{monitor.EntryIndex})
			}
			s.deliverMessage(relayIndex, &lightproto.EntryDown{EntryIndex: monitor.EntryIndex, DownRelays: downRelays})
		}
	}
}

func (s *simulation) answerSubscribe(relayIndex int, request *lightproto.Subscribe, head uint64) {
	relay := s.relays[relayIndex]
	relay.isSubscribed, relay.circuits, relay.monitor = false, nil, nil
	switch {
	case request.IsCancelled:
	case s.clock.Before(relay.readyAt):
		s.deliverMessage(relayIndex, &lightproto.Refusal{RetryDelay: time.Second})
	case s.clock.Before(relay.busyUntil):
		s.deliverMessage(relayIndex, &lightproto.Refusal{RetryDelay: relay.busyUntil.Sub(s.clock).Round(time.Millisecond) + time.Millisecond, Reason: lightproto.RefusalBusy})
	case relay.isFull:
		s.deliverMessage(relayIndex, &lightproto.Refusal{RetryDelay: 30 * time.Second, Reason: lightproto.RefusalFull})
	default:
		relay.isSubscribed = true
		firstHeight := max(request.Head, max(s.findLowestRecentHeight(head), 1)-1) + 1
		if request.Head == 0 {
			firstHeight = head
		}
		s.announceHeights(relayIndex, firstHeight, head)
		s.reportCertificateAges(relayIndex)
		s.deliverMessage(relayIndex, s.newHints())
	}
}

func (s *simulation) reportCertificateAges(relayIndex int) {
	var message lightproto.CertificateAges
	for _, b := range s.published {
		if age := s.clock.Sub(b.publishedAt); b.Certificate != nil && age < lightproto.MaxCertificateAge {
			message.Ages = append(message.Ages, lightproto.CertificateAge{Height: b.Header.Height, Age: age})
		}
	}
	if !s.relays[relayIndex].omitsAges {
		s.deliverMessage(relayIndex, &message)
	}
}

func (s *simulation) reportMissingHeights(relayIndex int) {
	var heights []uint64
	for _, b := range s.published {
		if b.Certificate != nil {
			heights = append(heights, b.Header.Height)
		}
	}
	slices.Sort(heights)
	var message lightproto.MissingHeights
	for index := 1; index < len(heights); index++ {
		if heights[index] > heights[index-1]+1 {
			message.Ranges = append(message.Ranges, onion.HeightRange{First: heights[index-1] + 1, Last: heights[index] - 1})
		}
	}
	if len(message.Ranges) > 0 {
		s.deliverMessage(relayIndex, &message)
	}
}

func (s *simulation) answerGetRecord(relayIndex int, hash header.Hash) {
	for _, fraud := range s.frauds {
		if fraud.Header.Hash() == hash {
			s.deliverMessage(relayIndex, fraud.NewNotice())
		}
	}
	for _, b := range s.published {
		if b.hash == hash {
			s.announceHeights(relayIndex, b.Header.Height, b.Header.Height)
		}
	}
}

func (s *simulation) acceptCircuit(entryIndex int, open *lightproto.Open) {
	forward, middleKey, err := s.keyCaches[open.MiddleIndex].OpenMiddleLayer(&open.Layer, entryIndex, open.Heights)
	s.requireNoError(err)
	subscription, exitKey, err := s.keyCaches[forward.ExitIndex].OpenExitLayer(&forward.Layer, open.MiddleIndex, open.Heights)
	s.requireNoError(err)
	path, relay := onion.Path{Entry: entryIndex, Middle: open.MiddleIndex, Exit: forward.ExitIndex}, s.relays[entryIndex]
	if path.Entry == path.Middle || path.Middle == path.Exit || path.Exit == path.Entry {
		s.t.Fatalf("path %+v repeats a relay", path)
	}
	if slices.Contains(s.keysSeenByEntries, onion.EncapsulatedKey(forward.Layer[:])) {
		s.t.Fatal("an entry has seen the key of an exit's layer")
	}
	if len(relay.circuits) >= lightproto.MaxCircuitCount {
		s.t.Fatalf("%d circuits exceed the quota", len(relay.circuits)+1)
	}
	c := testCircuit{onion.Request{Path: path, Subscription: subscription}, open.CircuitID, onion.Keys{Middle: middleKey, Exit: exitKey}}
	s.opened = append(s.opened, c)
	status := &lightproto.CircuitStatus{CircuitID: c.id, State: s.circuitState}
	if forward.Incarnation == 0 || forward.Incarnation != s.newHints().Incarnations[path.Middle] || s.relays[path.Exit].isReportedDown {
		status.State = lightproto.CircuitLost
	}
	s.deliverMessage(entryIndex, status)
	if status.State != lightproto.CircuitEstablished {
		return
	}
	relay.circuits = append(relay.circuits, c)
	for _, b := range s.published {
		s.deliverReplies(entryIndex, b, c)
	}
}

func (s *simulation) acceptPreparation(entryIndex int, message *lightproto.Prepare) {
	exitIndex, exitKey, err := s.keyCaches[message.MiddleIndex].AddPreparation(entryIndex, &message.Preparation)
	s.requireNoError(err)
	s.requireNoError(s.keyCaches[exitIndex].AddKey(message.MiddleIndex, exitKey))
	s.keysSeenByEntries = append(s.keysSeenByEntries, onion.EncapsulatedKey(message.Preparation[:]))
}

func (s *simulation) countCachedKeys() (count int) {
	for _, cache := range s.keyCaches {
		count += cache.Len()
	}
	return count
}

func (s *simulation) findLowestRecentHeight(head uint64) uint64 {
	var recent lightproto.RecentHeights
	for _, b := range s.published {
		if b.Certificate != nil {
			recent.RecordHead(b.Header.Height, b.publishedAt)
		}
	}
	return recent.FindLowest(head, s.clock)
}

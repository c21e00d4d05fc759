package sampler

import (
	"fmt"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/sampler/circuits"
	"github.com/baltra/dasnet/internal/sampler/connections"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/verdict"
)

// HandleData processes one lightlink message from a relay, and overwrites data.
func (s *Sampler) HandleData(now time.Time, relayIndex int, data []byte) {
	s.startStep(now)
	c := s.connections.Find(relayIndex)
	if c == nil {
		return
	}
	s.backlog.HandleData(c)
	err := s.connections.RecordData(c, len(data))
	if err == nil {
		err = s.handleMessages(c, data)
	}
	if err != nil {
		s.environment.Logger.Warn("relay violated the protocol", "relay", relayIndex, "error", err)
		s.HandleDisconnect(now, relayIndex)
	}
}

// handleMessages handles the messages of data up to the first invalid one.
func (s *Sampler) handleMessages(c *connections.Connection, data []byte) error {
	var messages []lightproto.Message
	decodeError := lightproto.Decode(data, func(message lightproto.Message) error {
		messages = append(messages, message)
		return nil
	})
	defer s.blocks.VerifyCertificates(messages)()
	for _, message := range messages {
		if err := s.handleMessage(c, message); err != nil {
			return err
		}
	}
	return decodeError
}

// HandleDisconnect processes a failed dial or a closed connection.
func (s *Sampler) HandleDisconnect(now time.Time, relayIndex int) {
	s.startStep(now)
	if c := s.connections.Find(relayIndex); c != nil {
		s.connections.Close(c)
	}
}

// HandleBusy follows HandleDisconnect if the relay has asked the node to dial again after retryDelay.
func (s *Sampler) HandleBusy(relayIndex int, retryDelay time.Duration) {
	s.connections.HandleBusy(relayIndex, retryDelay)
}

// HandleUpdateRequired follows HandleDisconnect if most relays have refused the node's link version.
func (s *Sampler) HandleUpdateRequired() { s.connections.HandleUpdateRequired() }

func (s *Sampler) handleMessage(c *connections.Connection, message lightproto.Message) error {
	if s.connections.Find(c.RelayIndex) != c { // An earlier message has made the node close c.
		return nil
	}
	switch typed := message.(type) {
	case *lightproto.Status:
		return s.handleStatus(c, typed)
	case *lightproto.Announcement:
		return s.handleAnnouncement(c, typed)
	case *lightproto.NextEpoch:
		if s.handleNextEpoch != nil {
			return s.handleNextEpoch(c.RelayIndex, typed.Summary)
		}
	case *lightproto.EntryDown:
		s.failover.HandleEntryDown(c, typed)
	case *lightproto.CertificateAges:
		s.backlog.HandleAges(c, typed.Ages)
	case *lightproto.UnusedHeights:
		s.backlog.HandleUnusedHeights(c, typed.Heights)
	case *lightproto.RecoveryCall:
		s.connections.RecordRecovery()
		s.circuits.PostponeRenewals(step.RepairDelay) // Spare keys cost the relays over twice as much as the uploads.
		s.backlog.RecordLostBlocks(c, typed.Blocks)
		s.uploader.HandleCall(c, typed)
	case *lightproto.FraudNotice, *lightproto.FraudPart, *lightproto.Rejection:
		hasRejected, isNewNotice, err := s.fraud.HandleMessage(c, message)
		if hasRejected || isNewNotice || c == s.connections.Entry() {
			s.failover.RecordFraudReport(c, hasRejected)
		}
		return err
	default:
		if c == s.connections.Entry() { // A former entry may have sent it before the cancellation arrived.
			return s.handleEntryMessage(c, message)
		}
	}
	return nil
}

func (s *Sampler) handleEntryMessage(c *connections.Connection, message lightproto.Message) error {
	switch typed := message.(type) {
	case *lightproto.Hints:
		return s.handleHints(typed)
	case *lightproto.Refusal:
		s.uploader.HandleRefusal(c, typed)
		s.failover.HandleRefusal(typed)
	case *lightproto.MissingHeights:
		s.uploader.HandleMissingHeights(typed.Ranges)
	case *lightproto.Replies:
		s.circuits.HandleReplies(typed)
	case *lightproto.CircuitStatus:
		s.circuits.HandleStatus(typed)
	default:
		return fmt.Errorf("unexpected message %T from an entry", message)
	}
	return nil
}

func (s *Sampler) handleStatus(c *connections.Connection, status *lightproto.Status) error {
	isGreeting, wasBootstrapping := !c.IsOpen(), s.connections.IsBootstrapping()
	if err := s.connections.HandleStatus(c, status); err != nil {
		return err
	}
	if isGreeting {
		s.failover.AddConnection(c)
	}
	if wasBootstrapping && max(c.Head, s.blocks.Head()) > 0 {
		s.circuits.PostponeRenewals(circuits.SpareKeyDelay)
	} else if wasBootstrapping {
		s.circuits.AddInitialSpareKeys()
	}
	s.failover.HandleStatus(c)
	s.backlog.HandleStatus(c, isGreeting)
	return nil
}

func (s *Sampler) handleAnnouncement(c *connections.Connection, announcement *lightproto.Announcement) error {
	s.circuits.RecordAnnouncement(c)
	height, suggestsRollback := announcement.Header.Height, false
	if len(announcement.Certificate) > 0 {
		suggestsRollback, c.Head = s.backlog.SuggestsRollback(c, announcement.Header), max(c.Head, height)
	}
	err := s.blocks.HandleAnnouncement(announcement, suggestsRollback)
	if err == nil && suggestsRollback {
		s.backlog.SuspectRollback(height)
	}
	return err
}

func (s *Sampler) handleHints(hints *lightproto.Hints) error {
	isNewEntry, err := s.failover.HandleHints(hints)
	if err != nil {
		return err
	}
	if isNewEntry {
		s.backlog.RestartQueries()
	}
	s.uploader.HandleHints(isNewEntry)
	return nil
}

func (s *Sampler) handleClose(c *connections.Connection) {
	s.failover.RemoveConnection(c)
	s.fraud.RemoveConnection(c)
	if s.connections.CountOpen() == 0 {
		s.blocks.ClearEvidence()
		s.backlog.HandleOffline()
		s.circuits.DiscardSpareKeys()
	}
}

func (s *Sampler) handleLeave(hasFailed bool) {
	s.circuits.HandleLeave(hasFailed)
	s.backlog.HandleLeave()
}

func (s *Sampler) handleHead(height uint64) {
	s.connections.RecordBlock()
	s.backlog.HandleHead(height)
}

func (s *Sampler) handleCertificate(b *verdict.Block) {
	s.circuits.HandleCertificate(b)
	s.backlog.OpenHeight(b.Height, true)
}

func (s *Sampler) handleVerdict(b *verdict.Block) {
	s.reportVerdict(b)
	if b.IsAvailable() {
		s.circuits.HandleAvailable(b.Height)
	} else {
		s.connections.RecordBlock()
	}
	if s.backlog.IsCaughtUp() {
		s.connections.ResetFallbackContacts()
	}
}

// reportVerdict follows a final verdict that the node has reached or loaded.
func (s *Sampler) reportVerdict(b *verdict.Block) {
	s.verdicts = append(s.verdicts, s.newVerdict(b))
	s.backlog.CloseHeight(b.Height)
}

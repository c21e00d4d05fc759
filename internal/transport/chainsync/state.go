// Package chainsync transfers the chain of epochs. Links certify themselves, so any server can supply them,
// and no exchange needs an authenticated peer. docs/formats/transitions.md specifies the messages.
package chainsync

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/transport"
)

// The requests that a transport.Port answers. Members also send KindGetUpdate on their links.
const (
	KindGetUpdate transport.Kind = 120
	KindPublish   transport.Kind = 121
)

const (
	formatVersion = 1
	// ProgressSize is the length of an encoded Progress, which is the request of KindGetUpdate.
	ProgressSize = 1 + 4 + 4
	// MaxPublishSize bounds the request of KindPublish.
	MaxPublishSize = 1 + epoch.MaxLinkSize

	// An update has at most maxUpdateLinkCount links, of at most epoch.MaxLinkSize bytes together.
	maxUpdateLinkCount = 64
	maxUpdateSize      = 1 + 4 + 4*maxUpdateLinkCount + epoch.MaxLinkSize + 4 + header.MaxSize + header.MaxCertificateSize
)

// Start shows that the epoch of Header has certified a block. The zero Start stands for the root epoch.
type Start struct {
	Header      header.Header
	Certificate header.Certificate
}

// State is a verified chain, with the Start of the latest epoch that is known to have one.
type State struct {
	Chain *epoch.Chain
	Start Start
}

// Progress summarizes a State.
type Progress struct{ LatestEpoch, StartedEpoch uint32 }

// Encode returns ProgressSize bytes.
func (p Progress) Encode() []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{formatVersion}, p.LatestEpoch), p.StartedEpoch)
}

// DecodeProgress parses the output of Progress.Encode.
func DecodeProgress(payload []byte) (Progress, error) {
	reader := wire.NewReader(payload)
	reader.ExpectVersion(formatVersion)
	return Progress{reader.ReadUint32(), reader.ReadUint32()}, reader.Finish()
}

// Exceeds reports whether p includes anything that other lacks.
func (p Progress) Exceeds(other Progress) bool {
	return p.LatestEpoch > other.LatestEpoch || p.StartedEpoch > other.StartedEpoch
}

// GetProgress returns the latest epoch of s, and the latest one that has started.
func (s State) GetProgress() Progress {
	return Progress{s.Chain.Latest().Epoch, max(s.Chain.Root().Epoch, s.Start.Header.Epoch)}
}

// ServeUpdate answers a request of KindGetUpdate with the next links, and after the last one with the Start.
func (s State) ServeUpdate(payload []byte) ([]byte, error) {
	known, err := DecodeProgress(payload)
	if err != nil {
		return nil, err
	}
	return s.encodeUpdateAfter(known), nil
}

func (s State) encodeUpdateAfter(known Progress) []byte {
	links, size := s.Chain.ListLinks(known.LatestEpoch), 0
	for index, link := range links {
		if size += len(link.Encode()); size > epoch.MaxLinkSize || index == maxUpdateLinkCount {
			return EncodeUpdate(links[:index], Start{})
		}
	}
	if s.GetProgress().StartedEpoch <= known.StartedEpoch {
		return EncodeUpdate(links, Start{})
	}
	return EncodeUpdate(links, s.Start)
}

// EncodeUpdate returns the input of State.Apply.
func EncodeUpdate(links []*epoch.Link, start Start) []byte {
	update := wire.AppendList([]byte{formatVersion}, links, func(link *epoch.Link, dst []byte) []byte { return wire.AppendVariable(dst, link.Encode()) })
	if update = wire.AppendVariable(update, start.Certificate); len(start.Certificate) > 0 {
		update = start.Header.Append(update)
	}
	return update
}

// Apply verifies an update and returns s with its contents. After an error the result has the part that was valid.
func (s State) Apply(update []byte) (State, error) {
	reader := wire.NewReader(update)
	reader.ExpectVersion(formatVersion)
	encodedLinks := wire.ReadList(reader, 4, func(reader *wire.Reader) []byte { return reader.ReadVariable(epoch.MaxLinkSize) })
	start := Start{Certificate: reader.ReadVariable(header.MaxCertificateSize)}
	if len(start.Certificate) > 0 {
		start.Header = header.Read(reader)
	}
	if err := reader.Finish(); err != nil {
		return s, fmt.Errorf("decode the update of the chain: %w", err)
	}
	for _, encoded := range encodedLinks {
		link, err := epoch.DecodeLink(encoded)
		if err != nil {
			return s, err
		}
		extended, err := s.Chain.Extend(link)
		if err != nil {
			return s, err
		}
		s.Chain = extended
	}
	return s.applyStart(start)
}

func (s State) applyStart(start Start) (State, error) {
	if start.Header.Epoch <= s.GetProgress().StartedEpoch {
		return s, nil
	}
	network, err := s.Chain.GetHeaderNetwork(start.Header)
	if err == nil {
		err = cmp.Or(start.Header.Verify(network), start.Certificate.Verify(network, start.Header.Hash()))
	}
	if err != nil {
		return s, fmt.Errorf("start of epoch %d: %w", start.Header.Epoch, err)
	}
	s.Start = start
	return s, nil
}

// RequestFunc sends a request to one server.
type RequestFunc = func(ctx context.Context, kind transport.Kind, payload []byte, maxReplySize int) ([]byte, error)

// Pull returns s with everything that one server knows. After an error the result has the part that was valid.
func (s State) Pull(ctx context.Context, sendRequest RequestFunc) (State, error) {
	for {
		known := s.GetProgress()
		update, err := sendRequest(ctx, KindGetUpdate, known.Encode(), maxUpdateSize)
		if err == nil {
			s, err = s.Apply(update)
		}
		if err != nil || s.GetProgress().LatestEpoch == known.LatestEpoch {
			return s, err
		}
	}
}

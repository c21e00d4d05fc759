// Package lightproto defines the messages between a light node and a
// relay. One lightlink message carries any number of them. The link's Noise
// prologue holds the version. docs/formats/light-messages.md is the specification.
package lightproto

import (
	"encoding/binary"
	"fmt"

	"github.com/baltra/dasnet/internal/base/wire"
)

type messageType uint8

const (
	typeStatus messageType = iota + 1
	typeAnnouncement
	_
	_
	typeReplies
	typeCircuitStatus
	typeHints
	typeRefusal
	typeRecoveryCall
)

const (
	typeOpen messageType = iota + 32
	typeClose
	typeGetHeaders
	typePoll
	typeOffer
	typeUpload
	typeSubscribe
	typeGetRecord
	typePrepare
)

// Message is a pointer to one of this package's message types.
type Message interface {
	getType() messageType
	appendBody(dst []byte) []byte
	readBody(reader *wire.Reader)
}

// emptyBody is embedded by the messages without fields.
type emptyBody struct{}

func (emptyBody) appendBody(dst []byte) []byte { return dst }
func (emptyBody) readBody(*wire.Reader)        {}

var constructors = map[messageType]func() Message{
	typeStatus:            func() Message { return new(Status) },
	typeAnnouncement:      func() Message { return new(Announcement) },
	typeFraudNotice:       func() Message { return new(FraudNotice) },
	typeFraudPart:         func() Message { return new(FraudPart) },
	typeRejection:         func() Message { return new(Rejection) },
	typeGetFraudParts:     func() Message { return new(GetFraudParts) },
	typeReplies:           func() Message { return new(Replies) },
	typeCircuitStatus:     func() Message { return new(CircuitStatus) },
	typeHints:             func() Message { return new(Hints) },
	typeRefusal:           func() Message { return new(Refusal) },
	typeRecoveryCall:      func() Message { return new(RecoveryCall) },
	typeUnusedHeights:     func() Message { return new(UnusedHeights) },
	typeOpen:              func() Message { return new(Open) },
	typeClose:             func() Message { return new(Close) },
	typeGetHeaders:        func() Message { return new(GetHeaders) },
	typePoll:              func() Message { return new(Poll) },
	typeOffer:             func() Message { return new(Offer) },
	typeMonitor:           func() Message { return new(Monitor) },
	typeEntryDown:         func() Message { return new(EntryDown) },
	typeGetAges:           func() Message { return new(GetAges) },
	typeCertificateAges:   func() Message { return new(CertificateAges) },
	typeGetMissingHeights: func() Message { return new(GetMissingHeights) },
	typeMissingHeights:    func() Message { return new(MissingHeights) },
	typeUpload:            func() Message { return new(Upload) },
	typeSubscribe:         func() Message { return new(Subscribe) },
	typeGetRecord:         func() Message { return new(GetRecord) },
	typeNextEpoch:         func() Message { return new(NextEpoch) },
	typePrepare:           func() Message { return new(Prepare) },
}

// Append appends the type, body length and body of message to dst.
func Append(dst []byte, message Message) []byte {
	dst = append(dst, byte(message.getType()), 0, 0, 0, 0)
	bodyOffset := len(dst)
	dst = message.appendBody(dst)
	binary.BigEndian.PutUint32(dst[bodyOffset-4:], uint32(len(dst)-bodyOffset))
	return dst
}

// Decode calls visit for each message in data, until the first error. Byte slices in a message alias data.
func Decode(data []byte, visit func(Message) error) error {
	for reader := wire.NewReader(data); reader.Len() > 0; {
		typeCode := messageType(reader.ReadUint8())
		body := wire.NewReader(reader.ReadBytes(reader.ReadCount(1)))
		body.Fail(reader.Err())
		construct, known := constructors[typeCode]
		if !known {
			return fmt.Errorf("unknown message type %d", typeCode)
		}
		message := construct()
		message.readBody(body)
		if err := body.Finish(); err != nil {
			return fmt.Errorf("message of type %d: %w", typeCode, err)
		}
		if err := visit(message); err != nil {
			return err
		}
	}
	return nil
}

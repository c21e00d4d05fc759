package lightproto

import (
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
)

const typeWaitPermit messageType = 20

// WaitQueryHash, in a GetRecord before a Subscribe, asks for a WaitPermit. A relay of an earlier release finds no such header and does not answer.
var WaitQueryHash = header.Hash([]byte("dasnet light messages: may wait?"))

// WaitPermit precedes the Refusal of a full relay, and lets the node keep its connection to learn of frauds. Only a node that asks receives it.
type WaitPermit struct{}

func (*WaitPermit) getType() messageType         { return typeWaitPermit }
func (*WaitPermit) appendBody(dst []byte) []byte { return dst }
func (*WaitPermit) readBody(*wire.Reader)        {}

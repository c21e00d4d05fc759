package dispersal

import (
	"github.com/baltra/dasnet/internal/server/admission"
	"github.com/baltra/dasnet/internal/server/blocklimit"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
)

// The names of dispersalproto and blocklimit that the users of a Replica need.
const (
	KindRecord       = dispersalproto.KindRecord
	KindRows         = dispersalproto.KindRows
	KindCells        = dispersalproto.KindCells
	KindRootList     = dispersalproto.KindRootList
	KindFraudNotice  = dispersalproto.KindFraudNotice
	KindGetInventory = dispersalproto.KindGetInventory
	MaxBodySize      = dispersalproto.MaxBodySize
	RowsAssigned     = dispersalproto.RowsAssigned
	LightRetention   = blocklimit.LightRetention
)

// RefusalError is admission.RefusalError.
type RefusalError = admission.RefusalError

// RowFlags is dispersalproto.RowFlags.
type RowFlags = dispersalproto.RowFlags

// The functions of dispersalproto that the users of a Replica need.
var (
	EncodeRecord   = dispersalproto.EncodeRecord
	DecodeRecord   = dispersalproto.DecodeRecord
	EncodeHash     = dispersalproto.EncodeHash
	DecodeHash     = dispersalproto.DecodeHash
	EncodeRows     = dispersalproto.EncodeRows
	EncodeCells    = dispersalproto.EncodeCells
	EncodeRootList = dispersalproto.EncodeRootList
)

package lightproto

import (
	"reflect"

	"github.com/baltra/dasnet/internal/base/traffic"
	"github.com/baltra/dasnet/internal/base/wire"
)

// CountTransfer adds one link message, and the messages that data holds, to flow.
func CountTransfer(flow *traffic.Flow, data []byte) {
	flow.AddTransfer(len(data))
	for reader := wire.NewReader(data); reader.Len() > 0; {
		flow.AddMessage(reader.ReadUint8())
		reader.ReadBytes(reader.ReadCount(1))
	}
}

// GetTypeName returns the name of the message type with typeCode, or "" if there is none.
func GetTypeName(typeCode uint8) string {
	if construct, found := constructors[messageType(typeCode)]; found {
		return reflect.TypeOf(construct()).Elem().Name()
	}
	return ""
}

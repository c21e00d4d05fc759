package header

import (
	"encoding/hex"
	"fmt"
	"strings"
)

// Hash identifies a header. Its text form is 64 hexadecimal digits.
type Hash [32]byte

// ParseHash parses the text form, with an optional "0x" prefix.
func ParseHash(text string) (Hash, error) {
	decoded, err := hex.DecodeString(strings.TrimPrefix(text, "0x"))
	if err != nil || len(decoded) != len(Hash{}) {
		return Hash{}, fmt.Errorf("invalid header hash %.80q: expected 64 hexadecimal digits", text)
	}
	return Hash(decoded), nil
}

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) (err error) {
	*h, err = ParseHash(string(text))
	return err
}

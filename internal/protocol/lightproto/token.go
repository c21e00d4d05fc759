package lightproto

import (
	"crypto/sha256"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
)

const (
	// BeaconInterval is the time between two tokens of a chain.
	BeaconInterval = 400 * time.Millisecond

	maxRenewalStepCount = 64
	renewalSize         = 2 + len(Token{})
	tokenLabel          = "dasnet/1 token"
)

// Token is an element of a relay's hash chain. The relay reveals the preimage
// of its last token each BeaconInterval, and abandons the chain when it learns
// of a fraud proof. A token thus shows that a beacon's fraud claims are still
// complete, in a fifth of the bytes and without a signature check.
type Token [16]byte

// ComputePrevious returns the token that precedes t in its chain.
func (t Token) ComputePrevious() Token {
	var input [len(tokenLabel) + len(t)]byte
	digest := sha256.Sum256(append(append(input[:0], tokenLabel...), t[:]...))
	return Token(digest[:])
}

func readToken(reader *wire.Reader) (token Token) {
	reader.ReadInto(token[:])
	return token
}

// Renew advances the beacon's Time and Token to a later token of its chain, after
// which its signature no longer verifies. It returns false for any other token.
func (b *Beacon) Renew(token Token) bool {
	ancestor := token
	for stepCount := range time.Duration(maxRenewalStepCount) {
		if ancestor == b.Token {
			b.Time, b.Token = b.Time.Add(stepCount*BeaconInterval), token
			return true
		}
		ancestor = ancestor.ComputePrevious()
	}
	return false
}

// Renewal stands for a relay's earlier beacon at a later time.
type Renewal struct {
	RelayIndex int
	Token      Token
}

func (r Renewal) append(dst []byte) []byte {
	return append(appendRelayIndex(r.RelayIndex, dst), r.Token[:]...)
}

func readRenewal(reader *wire.Reader) Renewal {
	return Renewal{RelayIndex: readRelayIndex(reader), Token: readToken(reader)}
}

// IsRenewalOf reports whether the beacon's token and time continue the chain of earlier.
func (b *Beacon) IsRenewalOf(earlier Beacon) bool {
	return earlier.Renew(b.Token) && earlier.Time.Equal(b.Time)
}

package lightproto

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	// MaxBeaconAge is how long beacons vouch for an entry. It leaves a node time to ask others within 10 s of a mis-encoded block.
	MaxBeaconAge = 5 * time.Second
	// FraudClaimLifetime is how long beacons mention a fraud proof at least.
	FraudClaimLifetime = 20 * time.Second
	// WitnessCount random relays all belong to a faulty third of 64 with probability 1e-7.
	WitnessCount = 12
	// MaxFraudClaimCount is the number of fraud claims that a beacon holds at most.
	// A full beacon may have omitted claims, so it does not pass an audit.
	MaxFraudClaimCount = 128
	// ClaimedHeightCount is the number of bits of a beacon's VerifiedMask.
	ClaimedHeightCount = 64
	// HintedHeightCount is the number of heights, from the head down, that hints cover. Relays whose heads differ a little all claim these.
	HintedHeightCount = ClaimedHeightCount - 8
	// MaxBeaconSize is the largest encoded size of a Beacon.
	MaxBeaconSize = minBeaconSize + MaxFraudClaimCount*fraudClaimSize

	beaconLabel    = "dasnet/1 beacon"
	fraudClaimSize = 8 + 16
	minBeaconSize  = 2 + 8 + len(Token{}) + 8 + 8 + 4 + ed25519.SignatureSize
)

// GetBeaconQuorum returns how many relays' beacons pass an audit: more than a third, rounded up.
func GetBeaconQuorum(relayCount int) int { return GetFaultLimit(relayCount) + 1 }

// GetFaultLimit returns a third of relayCount, rounded up.
func GetFaultLimit(relayCount int) int { return (relayCount + 2) / 3 }

// FraudClaim states that a fraud proof exists for a header.
type FraudClaim struct {
	Height     uint64
	HashPrefix [16]byte
}

// NewFraudClaim returns the claim for the header with hash at height.
func NewFraudClaim(height uint64, hash header.Hash) FraudClaim {
	return FraudClaim{Height: height, HashPrefix: [16]byte(hash[:])}
}

// Beacon is a relay's signed statement of what it knows. With other relays'
// beacons an entry proves to a light node that it is hiding nothing.
type Beacon struct {
	RelayIndex int
	Time       time.Time
	Token      Token
	// Head is the highest certified height whose block the relay verified.
	Head uint64
	// VerifiedMask has bit i set if the relay verified a certified block at height Head - i.
	VerifiedMask uint64
	Frauds       []FraudClaim
	Signature    [ed25519.SignatureSize]byte
}

// ClaimsVerified reports whether the relay claims to have verified a certified block at height.
func (b *Beacon) ClaimsVerified(height uint64) bool {
	return height <= b.Head && b.VerifiedMask>>(b.Head-height)&1 == 1
}

// Sign sets the signature.
func (b *Beacon) Sign(network *roster.Network, key ed25519.PrivateKey) {
	copy(b.Signature[:], ed25519.Sign(key, b.appendSignedMessage(nil, network)))
}

// VerifyBeacons checks each signature against the roster key of its RelayIndex.
func VerifyBeacons(network *roster.Network, beacons ...*Beacon) error {
	var message []byte
	for _, b := range beacons {
		if b.RelayIndex >= len(network.Relays) {
			return fmt.Errorf("beacon relayIndex %d out of range [0, %d)", b.RelayIndex, len(network.Relays))
		}
		message = b.appendSignedMessage(message[:0], network)
		if !ed25519.Verify(network.Relays[b.RelayIndex].IdentityKey, message, b.Signature[:]) {
			return fmt.Errorf("invalid signature on the beacon of relay %d", b.RelayIndex)
		}
	}
	return nil
}

// Append appends the encoded beacon to dst.
func (b Beacon) Append(dst []byte) []byte { return append(b.appendFields(dst), b.Signature[:]...) }

// ReadBeacon decodes a beacon without verifying it.
func ReadBeacon(reader *wire.Reader) Beacon {
	beacon := Beacon{RelayIndex: readRelayIndex(reader), Time: readTime(reader), Token: readToken(reader), Head: reader.ReadUint64(), VerifiedMask: reader.ReadUint64()}
	beacon.Frauds = readFraudClaims(reader)
	reader.ReadInto(beacon.Signature[:])
	return beacon
}

func (b Beacon) appendSignedMessage(dst []byte, network *roster.Network) []byte {
	return b.appendFields(append(append(dst, beaconLabel...), network.ID[:]...))
}

func (b Beacon) appendFields(dst []byte) []byte {
	dst = append(appendTime(appendRelayIndex(b.RelayIndex, dst), b.Time), b.Token[:]...)
	dst = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, b.Head), b.VerifiedMask)
	return appendFraudClaims(dst, b.Frauds)
}

func appendFraudClaims(dst []byte, claims []FraudClaim) []byte {
	return wire.AppendList(dst, claims, func(claim FraudClaim, dst []byte) []byte {
		return append(binary.BigEndian.AppendUint64(dst, claim.Height), claim.HashPrefix[:]...)
	})
}

func readFraudClaims(reader *wire.Reader) []FraudClaim {
	claims := wire.ReadList(reader, fraudClaimSize, func(reader *wire.Reader) FraudClaim {
		claim := FraudClaim{Height: reader.ReadUint64()}
		reader.ReadInto(claim.HashPrefix[:])
		return claim
	})
	if len(claims) > MaxFraudClaimCount {
		reader.Fail(fmt.Errorf("%d fraud claims exceed the limit of %d", len(claims), MaxFraudClaimCount))
	}
	return claims
}

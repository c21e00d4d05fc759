package header

import (
	"errors"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/crypto/bls"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	// VoteSize is the length of a Vote in bytes.
	VoteSize = bls.SignatureSize
	// MaxCertificateSize is the length in bytes of the longest valid Certificate,
	// which has version 2 and belongs to the largest roster.
	MaxCertificateSize = version2BitmapOffset + (roster.MaxStorageCount+7)/8
	// MaxJointCertificateSize is the length in bytes of a joint certificate of the largest roster.
	MaxJointCertificateSize = bitmapOffset + (roster.MaxStorageCount+7)/8 + (roster.MaxRelayCount+7)/8

	certificateVersion = 4
	bitmapOffset       = 1 + bls.SignatureSize
	voteDomain         = "dasnet/vote/v1"
)

// Vote is an encoded BLS signature of a header hash. It states that its signer verified
// the whole block and, if the signer is a storage node, stored its custody shards.
type Vote [VoteSize]byte

// SignVote returns the vote of the storage node or relay that owns key.
func SignVote(key *roster.PrivateKey, hash Hash) Vote {
	return key.BLS.Sign(encodeVoteMessage(hash)).Bytes()
}

func encodeVoteMessage(hash Hash) []byte { return slices.Concat([]byte(voteDomain), hash[:]) }

// Certificate is a version byte, the sum of votes for one header, the bitmap of the storage
// nodes that voted, and the bitmap of the relays that voted. A storage certificate omits the
// relay bitmap; a joint certificate has it. A header has many valid certificates.
type Certificate []byte

// certificateFields is a decoded Certificate.
type certificateFields struct {
	signature      bls.Signature
	storageSigners wire.Bitmap
	relaySigners   wire.Bitmap // nil in a storage certificate
}

func (f certificateFields) encode() Certificate {
	signature := f.signature.Bytes()
	return slices.Concat([]byte{certificateVersion}, signature[:], []byte(f.storageSigners), []byte(f.relaySigners))
}

func (c Certificate) decode(network *roster.Network) (fields certificateFields, err error) {
	reader := wire.NewReader(c.Upgrade())
	reader.ExpectVersion(certificateVersion)
	var signature [bls.SignatureSize]byte
	reader.ReadInto(signature[:])
	fields.storageSigners = readSigners(reader, roster.RoleStorage, len(network.Storage))
	if reader.Len() > 0 {
		fields.relaySigners = readSigners(reader, roster.RoleRelay, len(network.Relays))
	}
	fields.signature, err = bls.DecodeSignature(signature)
	reader.Fail(err)
	if err := reader.Finish(); err != nil {
		return certificateFields{}, fmt.Errorf("decode certificate: %w", err)
	}
	return fields, nil
}

// readSigners reads a non-empty bitmap over nodeCount nodes. It records failure in reader.
func readSigners(reader *wire.Reader, role roster.Role, nodeCount int) wire.Bitmap {
	signers := wire.Bitmap(reader.ReadBytes(wire.GetBitmapSize(nodeCount)))
	for index := nodeCount; index < 8*len(signers); index++ {
		if signers.Has(index) {
			reader.Fail(fmt.Errorf("%s signer index %d out of range [0, %d)", role, index, nodeCount))
		}
	}
	if signers.Count() == 0 {
		reader.Fail(fmt.Errorf("%s bitmap lists no signer", role))
	}
	return signers
}

// Verify checks that a quorum of network's storage nodes voted for hash.
// It accepts storage certificates and joint certificates.
func (c Certificate) Verify(network *roster.Network, hash Hash) error {
	fields, err := c.decode(network)
	if err != nil {
		return err
	}
	return fields.verify(network, hash, encodeVoteMessage(hash))
}

// VerifyStorageOnly is Verify, except that it refuses a certificate with relay signers,
// which a reader without the relays' keys could not verify.
func (c Certificate) VerifyStorageOnly(network *roster.Network, hash Hash) error {
	return c.verifyStorageQuorum(network, hash, encodeVoteMessage(hash))
}

func (c Certificate) verifyStorageQuorum(network *roster.Network, hash Hash, message []byte) error {
	fields, err := c.decode(network)
	if err != nil {
		return err
	}
	if fields.relaySigners != nil {
		return errHasRelaySigners
	}
	return fields.verify(network, hash, message)
}

var errHasRelaySigners = errors.New("certificate has relay signers, expected a storage certificate")

// VerifyJoint checks, with one pairing check, that a quorum of network's storage nodes
// and a quorum of its relays voted for hash.
func (c Certificate) VerifyJoint(network *roster.Network, hash Hash) error {
	return c.verifyBothQuorums(network, hash, encodeVoteMessage(hash))
}

func (c Certificate) verifyBothQuorums(network *roster.Network, hash Hash, message []byte) error {
	fields, err := c.decode(network)
	if err != nil {
		return err
	}
	if count := fields.relaySigners.Count(); count < network.RelayQuorum() {
		return fmt.Errorf("certificate has %d relay signers, expected at least %d", count, network.RelayQuorum())
	}
	return fields.verify(network, hash, message)
}

// checkSigners checks the storage quorum, and that network has the keys of all signers.
func (f certificateFields) checkSigners(network *roster.Network) error {
	if count := f.storageSigners.Count(); count < network.Quorum() {
		return fmt.Errorf("certificate has %d storage signers, expected at least %d", count, network.Quorum())
	}
	if f.relaySigners != nil {
		return network.RequireRelayKeys()
	}
	return nil
}

// verify is checkSigners, and checks the signature of message under the keys of all signers.
func (f certificateFields) verify(network *roster.Network, hash Hash, message []byte) error {
	if err := f.checkSigners(network); err != nil {
		return err
	}
	isValid := network.CheckSignature(message, f.encode(), func() bool {
		key := network.StorageKeys().SumKeys(f.storageSigners)
		if f.relaySigners != nil {
			key = key.Add(network.RelayKeys().SumKeys(f.relaySigners))
		}
		return key.Verify(message, f.signature)
	})
	if !isValid {
		return fmt.Errorf("certificate signature is invalid for hash %s", hash)
	}
	return nil
}

// GetSigners returns the storage nodes and relays that a verified c lists.
func (c Certificate) GetSigners(network *roster.Network) roster.NodeSet {
	fields, _ := c.decode(network)
	signers := roster.NodeSet{}
	for role, bitmap := range map[roster.Role]wire.Bitmap{roster.RoleStorage: fields.storageSigners, roster.RoleRelay: fields.relaySigners} {
		for _, node := range network.ListNodes(role) {
			if bitmap.Has(node.Index) {
				signers[node] = true
			}
		}
	}
	return signers
}

// HasSigner reports whether the storage certificate c lists storageIndex. It does not verify c.
func (c Certificate) HasSigner(storageIndex int) bool {
	offset := bitmapOffset
	if c.isVersion2() {
		offset = version2BitmapOffset
	}
	return wire.Bitmap(c[min(len(c), offset):]).Has(storageIndex)
}

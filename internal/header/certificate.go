package header

import (
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/bls"
	"github.com/baltra/dasnet/internal/roster"
	"github.com/baltra/dasnet/internal/wire"
)

const (
	// VoteSize is the length of a Vote in bytes.
	VoteSize = bls.SignatureSize
	// MaxCertificateSize is the length in bytes of a Certificate of the largest roster.
	MaxCertificateSize = bitmapOffset + (roster.MaxStorageCount+7)/8

	certificateVersion = 2
	bitmapOffset       = 1 + bls.WitnessSize
	voteDomain         = "dasnet/vote/v1"
)

// Vote is a storage node's encoded BLS signature, stating that it verified a
// whole block and stored its custody shards.
type Vote [VoteSize]byte

// SignVote returns the vote of the storage node that owns key.
func SignVote(key *roster.PrivateKey, hash Hash) Vote {
	return key.BLS.Sign(encodeVoteMessage(hash)).Bytes()
}

func encodeVoteMessage(hash Hash) []byte { return slices.Concat([]byte(voteDomain), hash[:]) }

// Certificate is the encoded aggregate of a quorum of votes: a version byte, the
// witness of the aggregate signature and the signer bitmap. A header
// has many valid certificates.
type Certificate []byte

// certificateFields is a decoded Certificate.
type certificateFields struct {
	witness bls.Witness
	signers bls.Bitmap
}

func (f *certificateFields) encode() Certificate {
	witness := f.witness.Bytes()
	return slices.Concat([]byte{certificateVersion}, witness[:], []byte(f.signers))
}

// Verify checks that a quorum of network's storage nodes voted for hash. It
// computes a pairing on the calling goroutine and caches nothing.
func (c Certificate) Verify(network *roster.Network, hash Hash) error {
	fields, err := c.decode(len(network.Storage))
	if err != nil {
		return fmt.Errorf("decode certificate: %w", err)
	}
	if signerCount := fields.signers.Count(); signerCount < network.Quorum() {
		return fmt.Errorf("certificate has %d signers, expected at least %d", signerCount, network.Quorum())
	}
	if !network.StorageKeys().VerifyWitness(fields.signers, encodeVoteMessage(hash), &fields.witness) {
		return fmt.Errorf("certificate signature is invalid for header %s", hash)
	}
	return nil
}

func (c Certificate) decode(storageCount int) (fields certificateFields, err error) {
	var witness [bls.WitnessSize]byte
	reader := wire.NewReader(c)
	reader.ExpectVersion(certificateVersion)
	reader.ReadInto(witness[:])
	fields.signers = reader.ReadBytes(bls.GetBitmapSize(storageCount))
	for index := storageCount; index < 8*len(fields.signers); index++ {
		if fields.signers.Has(index) {
			reader.Fail(fmt.Errorf("signer index %d out of range [0, %d)", index, storageCount))
		}
	}
	fields.witness, err = bls.DecodeWitness(witness)
	reader.Fail(err)
	return fields, reader.Finish()
}

// HasSigner reports whether the certificate lists storageIndex. It does not verify.
func (c Certificate) HasSigner(storageIndex int) bool { return c.getSigners().Has(storageIndex) }

func (c Certificate) getSigners() bls.Bitmap { return bls.Bitmap(c[min(len(c), bitmapOffset):]) }

package header

import (
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/crypto/bls"
	"github.com/baltra/dasnet/internal/crypto/schnorr"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	// VoteSize is the length of a Vote in bytes.
	VoteSize = bls.SignatureSize
	// MaxCertificateSize is the length in bytes of a Certificate of the largest roster.
	MaxCertificateSize = blsBitmapOffset + (roster.MaxStorageCount+7)/8

	blsBitmapOffset = 1 + bls.WitnessSize
	voteDomain      = "dasnet/vote/v1"
)

// Vote is a storage node's encoded BLS signature, stating that it verified a
// whole block and stored its custody shards.
type Vote [VoteSize]byte

// SignVote returns the vote of the storage node that owns key.
func SignVote(key *roster.PrivateKey, hash Hash) Vote {
	return key.BLS.Sign(encodeVoteMessage(hash)).Bytes()
}

func encodeVoteMessage(hash Hash) []byte { return slices.Concat([]byte(voteDomain), hash[:]) }

// Certificate states that a quorum voted for a header. It consists of a version
// byte, which selects the form, a signature and the signer bitmap. A header has
// many valid certificates.
type Certificate []byte

// certificateForm is the layout of one kind of Certificate.
type certificateForm struct {
	version       byte
	signatureSize int
}

var (
	// blsForm has the witness of the sum of the votes. Servers store and exchange it.
	blsForm = certificateForm{2, bls.WitnessSize}
	// schnorrForm is cheaper to verify, but exists only if all of its signers complete a second round.
	schnorrForm = certificateForm{3, schnorr.SignatureSize}
)

func (f certificateForm) encode(signers wire.Bitmap, signature []byte) Certificate {
	return slices.Concat([]byte{f.version}, signature, []byte(signers))
}

func (f certificateForm) decode(network *roster.Network, certificate Certificate) (signers wire.Bitmap, signature []byte, err error) {
	reader := wire.NewReader(certificate)
	reader.ExpectVersion(f.version)
	signature, signers = reader.ReadBytes(f.signatureSize), ReadSigners(reader, network)
	if err := reader.Finish(); err != nil {
		return nil, nil, fmt.Errorf("decode certificate: %w", err)
	}
	return signers, signature, nil
}

// ReadSigners reads a bitmap, and records failure in reader unless it lists a
// quorum of network's storage nodes.
func ReadSigners(reader *wire.Reader, network *roster.Network) wire.Bitmap {
	storageCount := len(network.Storage)
	signers := wire.Bitmap(reader.ReadBytes(wire.GetBitmapSize(storageCount)))
	for index := storageCount; index < 8*len(signers); index++ {
		if signers.Has(index) {
			reader.Fail(fmt.Errorf("signer index %d out of range [0, %d)", index, storageCount))
		}
	}
	if signerCount := signers.Count(); signerCount < network.Quorum() {
		reader.Fail(fmt.Errorf("%d signers, expected at least %d", signerCount, network.Quorum()))
	}
	return signers
}

// Verify checks that a quorum of network's storage nodes voted for hash. It
// accepts both forms, runs on the calling goroutine and caches nothing.
func (c Certificate) Verify(network *roster.Network, hash Hash) error {
	if c.IsSchnorr() {
		return c.VerifySchnorr(network, hash)
	}
	return c.VerifyBLS(network, hash)
}

// VerifyBLS is Verify for the BLS form alone.
func (c Certificate) VerifyBLS(network *roster.Network, hash Hash) error {
	signers, signature, err := blsForm.decode(network, c)
	if err != nil {
		return err
	}
	witness, err := bls.DecodeWitness([bls.WitnessSize]byte(signature))
	if err != nil {
		return fmt.Errorf("decode certificate: %w", err)
	}
	if !network.BLSKeys().VerifyWitness(signers, encodeVoteMessage(hash), &witness) {
		return fmt.Errorf("certificate signature is invalid for header %s", hash)
	}
	return nil
}

// HasSigner reports whether c, which has the BLS form, lists storageIndex. It does not verify.
func (c Certificate) HasSigner(storageIndex int) bool {
	return wire.Bitmap(c[min(len(c), blsBitmapOffset):]).Has(storageIndex)
}

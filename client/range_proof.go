package client

import (
	"context"
	"fmt"

	"github.com/baltra/dasnet/internal/protocol/rangeproof"
	"github.com/baltra/dasnet/internal/retrieval"
)

// MaxRangeProofSize bounds the length in bytes of a range proof.
const MaxRangeProofSize = rangeproof.MaxSize

// ProvenRange is the statement of a range proof: the certified block has Data at Offset.
type ProvenRange struct {
	CertifiedHeader
	Offset int
	Data   []byte
}

// ProveRange returns a proof that contains length bytes from offset of a certified
// block. Anyone with the network file can check it offline with [VerifyRangeProof].
func (r *Reader) ProveRange(ctx context.Context, certified CertifiedHeader, offset, length int) ([]byte, error) {
	if err := r.verifyInEpoch(ctx, certified.Header, certified.verifyInEpoch); err != nil {
		return nil, err
	}
	cells, err := convertFraudError(r.fetcher.FetchProvenRange(ctx, certified.Header, offset, length))
	if err != nil {
		return nil, err
	}
	return encodeRangeProof(certified, offset, length, cells), nil
}

// ProveBlockRange is [Reader.ProveRange] for a block that the caller has, so it also works after retention.
// The header's Signature may be zero, as that of an Alt-DA commitment is.
func ProveBlockRange(network *Network, block Block, offset, length int) ([]byte, error) {
	if err := verifyProvenHeader(network, block.CertifiedHeader); err != nil {
		return nil, err
	}
	cells, err := retrieval.ProveRange(block.Header.Commitment, block.Data, offset, length)
	if err != nil {
		return nil, err
	}
	return encodeRangeProof(block.CertifiedHeader, offset, length, cells), nil
}

func verifyProvenHeader(root *Network, certified CertifiedHeader) error {
	network, err := findHeaderNetwork(root, certified.Header)
	if err != nil {
		return err
	}
	return certified.verifyProvenInEpoch(network)
}

// verifyProvenInEpoch accepts a zero Signature, because every voter of the certificate has verified the real one.
func (c CertifiedHeader) verifyProvenInEpoch(network *Network) error {
	if c.Header.Signature != (Header{}).Signature {
		return c.verifyInEpoch(network)
	}
	return c.Certificate.Verify(network, c.Header.Hash())
}

func encodeRangeProof(certified CertifiedHeader, offset, length int, cells []byte) []byte {
	return rangeproof.Proof{Header: certified.Header, Certificate: certified.Certificate, Offset: offset, Length: length, Cells: cells}.Encode()
}

// VerifyRangeProof checks the header, the certificate and the Merkle proofs in the result of
// [Reader.ProveRange] offline. The caller compares the returned range with the one that it expects.
func VerifyRangeProof(network *Network, proof []byte) (ProvenRange, error) {
	proven, err := verifyRangeProof(network, proof)
	if err != nil {
		return ProvenRange{}, fmt.Errorf("invalid range proof: %w", err)
	}
	return proven, nil
}

func verifyRangeProof(network *Network, proof []byte) (proven ProvenRange, err error) {
	decoded, err := rangeproof.Decode(proof)
	certified := CertifiedHeader{decoded.Header, decoded.Certificate}
	if err == nil {
		err = verifyProvenHeader(network, certified)
	}
	if err != nil {
		return proven, err
	}
	data, err := decoded.VerifyData()
	return ProvenRange{certified, decoded.Offset, data}, err
}

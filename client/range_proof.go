package client

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// MaxRangeProofSize bounds the length in bytes of a range proof.
	MaxRangeProofSize = square.MaxBlockLength + 1<<20

	rangeProofVersion = 1
)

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
	proof := wire.AppendVariable([]byte{rangeProofVersion}, certified.Encode())
	proof = binary.BigEndian.AppendUint32(proof, uint32(offset))
	proof = binary.BigEndian.AppendUint32(proof, uint32(length))
	return wire.AppendChecksum(append(proof, cells...))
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
	if len(proof) > MaxRangeProofSize {
		return proven, fmt.Errorf("size exceeds the limit of %d bytes", MaxRangeProofSize)
	}
	reader := wire.NewCheckedReader(proof)
	reader.ExpectVersion(rangeProofVersion)
	encodedHeader := reader.ReadVariable(header.MaxSize + header.MaxCertificateSize)
	offset, length, cells := int(reader.ReadUint32()), int(reader.ReadUint32()), reader.ReadRemaining()
	if err := reader.Finish(); err != nil {
		return proven, err
	}
	certified, err := decodeCertifiedHeader(encodedHeader)
	if err == nil {
		err = verifyProvenHeader(network, certified)
	}
	if err != nil {
		return proven, err
	}
	data, err := retrieval.VerifyProvenRange(certified.Header.Commitment, offset, length, cells)
	return ProvenRange{certified, offset, data}, err
}

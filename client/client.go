// Package client submits blocks to a dasnet network and reads them back.
//
// A [Submitter] talks to the producer over HTTP. A [Reader] talks to storage
// nodes and relays, never to the producer, and trusts only the network file:
// it verifies every header, certificate and byte. Reads, unlike a light node's
// samples, are not anonymous: servers see the reader's address and its requests.
package client

import (
	"errors"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/square"
)

type (
	// Network is a parsed network file: the parameters (Name, MaxBlockSize,
	// Retention) and the members (Producers, Storage, Relays) of its first epoch, and
	// the links to later epochs. Offline checks need the link to a header's epoch; see [Reader.GetNetwork].
	Network = roster.Network
	// NodeID identifies a server by its Role and its Index in the network file.
	NodeID = roster.NodeID
	// Role is the type of NodeID.Role.
	Role = roster.Role
	// Hash is a 32-byte header hash. Its text form is hexadecimal.
	Hash = header.Hash
	// Header is a block's Height and Commitment under the producer's Signature.
	// Its Hash method returns the block's identifier.
	Header = header.Header
	// Commitment holds a block's BlockLength, RowRoot and ColumnRoot.
	Commitment = square.Commitment
	// Certificate is the encoded aggregate signature of the storage nodes that
	// verified and stored a block. Its underlying type is []byte.
	Certificate = header.Certificate
)

// The roles that serve reads.
const (
	RoleStorage = roster.RoleStorage
	RoleRelay   = roster.RoleRelay
)

// Errors of a Reader, for use with errors.Is.
var (
	// ErrNotFound means that a quorum of storage nodes has no such header.
	ErrNotFound = retrieval.ErrNotFound
	// ErrPruned means that the height is past retention. It matches ErrNotFound too.
	ErrPruned = retrieval.ErrPruned
	// ErrUnavailable means that the block may exist and a retry may succeed.
	ErrUnavailable = retrieval.ErrUnavailable
	// ErrNotCertified means that the header has no certificate yet. It matches
	// ErrUnavailable too.
	ErrNotCertified = retrieval.ErrNotCertified
	// ErrUnknownEpoch means that a header names an epoch to which no known link leads.
	ErrUnknownEpoch = epoch.ErrUnknownEpoch
	// ErrBadEncoding means that the header provably commits to no valid block.
	ErrBadEncoding = errors.New("block is encoded incorrectly")
)

// LoadNetwork reads and validates the network file at path.
func LoadNetwork(path string) (*Network, error) {
	chain, err := epoch.LoadChain(path)
	if err != nil {
		return nil, err
	}
	return chain.Root(), nil
}

// ParseNetwork validates the content of a network file.
func ParseNetwork(content []byte) (*Network, error) {
	network, err := roster.ParseNetwork(content)
	if err == nil {
		_, err = epoch.NewChain(network)
	}
	if err != nil {
		return nil, err
	}
	return network, nil
}

// findHeaderNetwork returns the epoch of h among those in the network file of root.
func findHeaderNetwork(root *Network, h Header) (*Network, error) {
	network, err := epoch.NewTracker(root).Get().GetHeaderNetwork(h)
	if errors.Is(err, ErrUnknownEpoch) {
		err = fmt.Errorf("%w; \"dasnet network update\" adds the missing links to a network file", err)
	}
	return network, err
}

// ParseHash parses a hexadecimal header hash.
func ParseHash(text string) (Hash, error) { return header.ParseHash(text) }

// CertifiedHeader is evidence that two thirds of the storage nodes verified and
// stored a block.
type CertifiedHeader struct {
	Header      Header
	Certificate Certificate
}

// Verify checks the producer's signature and the certificate offline.
func (c CertifiedHeader) Verify(network *Network) error {
	network, err := findHeaderNetwork(network, c.Header)
	if err != nil {
		return err
	}
	return c.verifyInEpoch(network)
}

func (c CertifiedHeader) verifyInEpoch(network *Network) error {
	if err := c.Header.Verify(network); err != nil {
		return err
	}
	return c.Certificate.Verify(network, c.Header.Hash())
}

// Encode returns the encoded header followed by the certificate.
func (c CertifiedHeader) Encode() []byte { return append(c.Header.Append(nil), c.Certificate...) }

// ParseCertifiedHeader decodes the output of [CertifiedHeader.Encode] and
// verifies it offline.
func ParseCertifiedHeader(network *Network, encoded []byte) (CertifiedHeader, error) {
	certified, err := decodeCertifiedHeader(encoded)
	if err == nil {
		err = certified.Verify(network)
	}
	if err != nil {
		return CertifiedHeader{}, err
	}
	return certified, nil
}

func decodeCertifiedHeader(encoded []byte) (CertifiedHeader, error) {
	reader := wire.NewReader(encoded)
	certified := CertifiedHeader{Header: header.Read(reader), Certificate: slices.Clone(reader.ReadRemaining())}
	if err := reader.Finish(); err != nil {
		return CertifiedHeader{}, fmt.Errorf("decode certified header of %d bytes: %w", len(encoded), err)
	}
	return certified, nil
}

// Block is a certified header and the bytes that it commits to.
type Block struct {
	CertifiedHeader
	Data []byte
}

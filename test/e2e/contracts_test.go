//go:build unix && contracts

// These tests need the tools and artifacts that contracts/check.sh installs before it runs them.

package e2e

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/crypto/bls"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/square"
)

const maxTransactionGas, maxRefusalGas = 350_000, 1_000_000

func exportRoster(t *testing.T, networkPath string) string {
	return startDasnet(t, "network", "export-roster", networkPath).requireExitCode(0)
}

// contractFixture is a roster with its private keys and its contracts.
type contractFixture struct {
	deployment
	chain   *epoch.Chain
	network *roster.Network
	keys    map[roster.NodeID]*roster.PrivateKey
	random  *rand.Rand
	// approvals are those of each commitment that the fixture signs.
	approvals []epoch.Approval
}

func newContractFixture(t *testing.T, network *roster.Network, keys map[roster.NodeID]*roster.PrivateKey) contractFixture {
	content, err := network.Encode()
	requireNoError(t, err)
	deployed, err := startAnvil(t).deployContracts(exportRoster(t, writeTestFile(t, "network.toml", string(content))))
	requireNoError(t, err)
	return contractFixture{deployed, epoch.NewTracker(network).Get(), network, keys, rand.New(rand.NewPCG(1, 2)), nil}
}

// signCommitment returns a commitment to h with the votes of randomly chosen nodes.
func (f contractFixture) signCommitment(h header.Header, storageSignerCount, relaySignerCount int) []byte {
	var votes []bls.Signature
	chooseSigners := func(role roster.Role, nodeCount, signerCount int) []byte {
		indices := f.random.Perm(nodeCount)[:signerCount]
		for _, index := range indices {
			vote, err := bls.DecodeSignature(header.SignVote(f.keys[roster.NodeID{Role: role, Index: index}], h.Hash()))
			requireNoError(f.t, err)
			votes = append(votes, vote)
		}
		return wire.NewBitmap(nodeCount, indices)
	}
	storageSigners := chooseSigners(roster.RoleStorage, len(f.network.Storage), storageSignerCount)
	relaySigners := chooseSigners(roster.RoleRelay, len(f.network.Relays), relaySignerCount)
	signature := bls.AggregateSignatures(votes).Bytes()
	return altda.Encode(h, slices.Concat([]byte{4}, signature[:], storageSigners, relaySigners), f.approvals...)
}

// requireAgreement requires that both verifiers find the expected validity, and return the same header.
func (f contractFixture) requireAgreement(commitment []byte, isValid bool) {
	f.t.Helper()
	h, goErr := altda.Verify(f.chain, commitment)
	actual, contractErr := f.verifyCommitment(commitment)
	if (goErr == nil) != isValid || (contractErr == nil) != isValid || !isValid && !strings.Contains(contractErr.Error(), "reverted") {
		f.t.Fatalf("commitment %x: Go error is %v and contract error is %v, expected validity %t", commitment, goErr, contractErr, isValid)
	}
	block := h.Commitment
	decoded, _ := altda.Decode(commitment)
	expected := fmt.Sprintf("%s%064x%064x%064x%x%x%064x%064x%064x",
		h.Hash(), h.Epoch, h.Height, block.BlockLength, block.RowRoot[:], block.ColumnRoot[:], h.PayloadFormat, decoded.Offset, decoded.Length)
	if isValid && hex.EncodeToString(actual) != expected {
		f.t.Errorf("contract returned %x, expected %s", actual, expected)
	}
}

func (f contractFixture) checkSignedVectors(h header.Header) {
	storageQuorum, relayQuorum := f.network.Quorum(), f.network.RelayQuorum()
	for _, storageCount := range []int{0, storageQuorum - 1, storageQuorum, len(f.network.Storage)} {
		for _, relayCount := range []int{0, relayQuorum - 1, relayQuorum, len(f.network.Relays)} {
			f.requireAgreement(f.signCommitment(h, storageCount, relayCount), storageCount >= storageQuorum && relayCount >= relayQuorum)
		}
	}
	checkChangedHeader := func(isValid bool, changeHeader func(*header.Header)) {
		changed := h
		changeHeader(&changed)
		f.requireAgreement(f.signCommitment(changed, storageQuorum, relayQuorum), isValid)
	}
	checkChangedHeader(false, func(h *header.Header) { h.NetworkID[31]++ })
	checkChangedHeader(false, func(h *header.Header) { h.Epoch++ })
	checkChangedHeader(false, func(h *header.Header) { h.Epoch-- })
	checkChangedHeader(false, func(h *header.Header) { h.Commitment.BlockLength = 0 })
	checkChangedHeader(false, func(h *header.Header) { h.Commitment.BlockLength = square.MaxBlockLength + 1 })
	checkChangedHeader(true, func(h *header.Header) { h.Commitment.BlockLength = square.MaxBlockLength })
	checkChangedHeader(true, func(h *header.Header) { h.Height = header.MaxHeight })
	checkChangedHeader(true, func(h *header.Header) { h.Commitment.IsVersion1 = true })
	checkChangedHeader(false, func(h *header.Header) { h.LinkHash[0]++ })
	checkChangedHeader(false, func(h *header.Header) { h.LinkHash[31]++ })
	checkChangedHeader(true, func(h *header.Header) {
		h.Term, h.ProducerIndex, h.PayloadFormat, h.KeyDigest = 1<<64-1, 1<<16-1, 0xab, header.HashKey("key")
	})
}

// checkRanges also requires that the inbox accepts each range once.
func (f contractFixture) checkRanges(h header.Header, joint header.Certificate) {
	length := h.Commitment.BlockLength
	for byteRange, isValid := range map[[2]int]bool{
		{0, length}: true, {length - 1, 1}: true, {5, 0}: false, {1, length}: false, {length, 1}: false, {1<<32 - 1, 2}: false,
	} {
		f.requireAgreement(altda.EncodeRange(h, joint, byteRange[0], byteRange[1]), isValid)
	}
	f.submitCommitment(batcherAddress, altda.EncodeRange(h, joint, 0, 10), "")
	f.submitCommitment(batcherAddress, altda.EncodeRange(h, joint, 10, 10), "")
	f.submitCommitment(batcherAddress, altda.EncodeRange(h, joint, 0, 10), "AlreadyAccepted(bytes32)")
}

// checkChangedBytes flips a bit of every byte, and every bit of the bitmaps.
func (f contractFixture) checkChangedBytes(valid []byte) {
	signatureOffset := len(valid) - len(altda.GetCertificate(valid)) + 1
	bitmapOffset := signatureOffset + header.VoteSize
	for bitIndex := range 8 * len(valid) {
		if offset := bitIndex / 8; offset >= bitmapOffset || bitIndex%8 == offset%8 {
			changed := bytes.Clone(valid)
			changed[offset] ^= 1 << (bitIndex % 8)
			f.requireAgreement(changed, false)
		}
	}
	identitySignature := slices.Concat(valid[:signatureOffset], make([]byte, header.VoteSize), valid[bitmapOffset:])
	for _, changed := range [][]byte{nil, valid[:43], valid[:len(valid)-1], slices.Concat(valid, []byte{0}), identitySignature} {
		f.requireAgreement(changed, false)
	}
}

func TestContractAgreesWithGoVerifierWithinGasLimit(t *testing.T) {
	for storageCount, relayCount := range map[int]int{7: 9, 200: 64} {
		t.Run(fmt.Sprint(storageCount, "And", relayCount), func(t *testing.T) {
			t.Parallel()
			network, keys := rostertest.NewNetwork(t, storageCount, relayCount)
			f := newContractFixture(t, network, keys)
			block := square.Commitment{BlockLength: 8 << 20, RowRoot: network.ID, ColumnRoot: square.Hash{1, 2, 3}}
			h := header.Header{NetworkID: network.ID, Epoch: network.Epoch, Height: 7, Commitment: block}
			f.checkSignedVectors(h)
			// The smallest quorums cost the most gas.
			valid := f.signCommitment(h, network.Quorum(), network.RelayQuorum())
			f.checkChangedBytes(valid)
			version1 := h
			version1.Commitment.IsVersion1 = true
			f.checkChangedBytes(f.signCommitment(version1, network.Quorum(), network.RelayQuorum()))
			f.checkRanges(h, altda.GetCertificate(valid))
			gasUsed := f.submitCommitment(batcherAddress, valid, "")
			t.Logf("deployment used %d gas, and a transaction with a commitment of %d bytes used %d", f.GasUsed, len(valid), gasUsed)
			if gasUsed > maxTransactionGas {
				t.Errorf("transaction used %d gas, expected at most %d", gasUsed, maxTransactionGas)
			}
		})
	}
}

func TestContractAgreesOnPublishedVectors(t *testing.T) {
	t.Parallel()
	readVectorFile := func(name string) []byte {
		content, err := os.ReadFile("../../internal/protocol/header/testdata/" + name)
		requireNoError(t, err)
		return content
	}
	var vectors map[string]any
	requireNoError(t, json.Unmarshal(readVectorFile("vectors.json"), &vectors))
	decodeVector := func(name string) []byte {
		decoded, err := hex.DecodeString(vectors[name].(string))
		requireNoError(t, err)
		return decoded
	}
	h, err := header.Decode(decodeVector("header"))
	requireNoError(t, err)
	network, keys := rostertest.NewVectorNetwork(t)
	f := newContractFixture(t, network, keys)
	f.requireAgreement(altda.Encode(h, decodeVector("joint_certificate")), true)
	f.requireAgreement(altda.Encode(h, decodeVector("certificate")), false)
	f.requireAgreement(altda.Encode(h, readVectorFile("certificate-v2.bin")), false)
	version2, err := header.Decode(decodeVector("header_v2"))
	requireNoError(t, err)
	f.requireAgreement(altda.Encode(version2, decodeVector("header_v2_joint_certificate")), true)
	f.requireAgreement(altda.Encode(version2, decodeVector("joint_certificate")), false)
}

// A precompile that refuses its input consumes all gas that it was given.
func TestContractRefusesAPointOutsideTheGroupWithBoundedGas(t *testing.T) {
	t.Parallel()
	network, keys := rostertest.NewNetwork(t, 7, 9)
	f := newContractFixture(t, network, keys)
	h := header.Header{NetworkID: network.ID, Epoch: network.Epoch, Height: 7, Commitment: square.Commitment{BlockLength: 1}}
	valid := f.signCommitment(h, network.Quorum(), network.RelayQuorum())
	signatureOffset := len(valid) - len(altda.GetCertificate(valid)) + 1
	for name, point := range map[string][header.VoteSize]byte{
		"off the curve":        {47: 1, 95: 1},
		"of order 3":           {95: 2},
		"outside of the field": {0: 0xff},
	} {
		changed := bytes.Clone(valid)
		copy(changed[signatureOffset:], point[:])
		if gasUsed := f.submitCommitment(batcherAddress, changed, "PrecompileFailed(address)"); gasUsed > maxRefusalGas {
			t.Errorf("a point %s used %d gas, expected at most %d", name, gasUsed, maxRefusalGas)
		}
	}
}

func TestContractInboxAcceptsOnlyCommitmentsThatTheDevnetCertified(t *testing.T) {
	network, chain := startDevnet(t, withSmallNetwork("--no-load", "--light", "1")...), startAnvil(t)
	rosterJSON := exportRoster(t, network.getNetworkPath())
	deployed, err := chain.deployContracts(rosterJSON)
	requireNoError(t, err)
	first := []byte(fetchResponseBody(t, http.MethodPost, network.getProducerURL()+"/put", "first"))
	second := []byte(fetchResponseBody(t, http.MethodPost, network.getProducerURL()+"/put", "second"))

	const tooFewSigners = "TooFewSigners(uint256,uint256)"
	relayOffset, certificate := len(first)-1, altda.GetCertificate(first)
	deployed.submitCommitment(batcherAddress, slices.Concat(first[:relayOffset], []byte{0b11}), tooFewSigners)
	deployed.submitCommitment(batcherAddress, slices.Concat(first[:relayOffset-1], []byte{0b111}, first[relayOffset:]), tooFewSigners)
	deployed.submitCommitment(batcherAddress, slices.Concat(second[:len(second)-len(certificate)], []byte(certificate)), "InvalidSignature()")
	deployed.submitCommitment(deployerAddress, first, "NotBatcher(address)")
	deployed.submitCommitment(batcherAddress, first, "")
	deployed.submitCommitment(batcherAddress, first, "AlreadyAccepted(bytes32)")
	deployed.submitCommitment(batcherAddress, second, "")

	replaced, err := roster.LoadNetwork(network.getNetworkPath())
	requireNoError(t, err)
	original, err := altda.NewContractRoster(epoch.NewTracker(replaced).Get())
	requireNoError(t, err)
	signerIndex := 0
	for !certificate.HasSigner(signerIndex) {
		signerIndex++
	}
	replaced.Storage[signerIndex].BLSKey = bls.GenerateKey().DerivePublicKey()
	newContractFixture(t, replaced, nil).submitCommitment(batcherAddress, first, "InvalidSignature()")
	replacedKey := hex.EncodeToString(replaced.Storage[signerIndex].BLSKey.EncodeEIP2537())
	_, err = chain.deployContracts(strings.Replace(rosterJSON, original.StorageKeys[signerIndex], replacedKey, 1))
	if !isRevert(err, "RosterMismatch()") {
		t.Errorf("deployment of a replaced key under the original roster hash returned %v, expected RosterMismatch", err)
	}
}

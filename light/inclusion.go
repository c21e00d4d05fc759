package light

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"strconv"

	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/rangeproof"
	"github.com/baltra/dasnet/internal/square"
)

var (
	// ErrRejected is returned by a read of a block that is encoded incorrectly.
	ErrRejected = errors.New("the block is rejected")
	// ErrGateway marks a read of an available block whose bytes the gateway has not supplied and proven.
	ErrGateway = errors.New("the read from the gateway failed")
	// ErrInvalidCommitment marks an Alt-DA commitment that refers to no data, and that the rollup therefore ignores.
	ErrInvalidCommitment = altda.ErrInvalid

	errRangeRefused = errors.New("the gateway answered 400")
	errInvalidProof = errors.New("the gateway's range proof is invalid")
)

// gatewayError is ErrGateway with the text of its cause.
type gatewayError struct{ error }

func (e gatewayError) Unwrap() []error { return []error{ErrGateway, e.error} }

// Range names bytes of a block, as the receipt of a blob does.
type Range struct {
	Height uint64
	// HeaderHash may be zero, which selects the first header of Height that was found available.
	HeaderHash     Hash
	Offset, Length int
}

// Inclusion states that a block is available, and that it has Data at Offset.
type Inclusion struct {
	Verdict
	Offset int
	// Data is nil unless Status is StatusAvailable and the bytes are verified.
	Data []byte
}

// ReadRange waits until the block is available, downloads the range from the gateway at gatewayURL, and verifies it against the header
// that the node has sampled. The gateway is not trusted, but the download is not anonymous: it sees the node's address and the range.
//
// The error is nil only if the result has Data. It may be ErrRejected, ErrGateway or an error of WaitForHeight, and the result then has the current verdict.
func (n *Node) ReadRange(ctx context.Context, gatewayURL string, selected Range) (Inclusion, error) {
	gateway, err := parseGatewayURL(gatewayURL)
	if err = cmp.Or(err, selected.validate()); err != nil {
		return Inclusion{}, err
	}
	verdict, err := n.waitUntilAvailable(ctx, selected)
	if err != nil {
		return Inclusion{Verdict: verdict}, err
	}
	return n.downloadRange(ctx, gateway, verdict, selected)
}

// ReadCommitment is ReadRange for the bytes of an Alt-DA commitment, or of the batcher's calldata, which has one
// more leading byte. It also verifies the commitment itself, and returns ErrInvalidCommitment for one that the rollup ignores.
func (n *Node) ReadCommitment(ctx context.Context, gatewayURL string, commitment []byte) (Inclusion, error) {
	gateway, err := parseGatewayURL(gatewayURL)
	if err != nil {
		return Inclusion{}, err
	}
	if bytes.HasPrefix(commitment, []byte{1, 1}) {
		commitment = commitment[1:]
	}
	if _, isLegacy := altda.DecodeLegacy(commitment); isLegacy {
		return Inclusion{}, errors.New("a legacy commitment of 43 bytes does not show whether it is valid; read a range of its block instead")
	}
	validityErr := n.verifyCommitment(commitment)
	if validityErr != nil && !errors.Is(validityErr, epoch.ErrUnknownEpoch) {
		return Inclusion{}, validityErr
	}
	decoded, _ := altda.Decode(commitment)
	selected := Range{decoded.Header.Height, decoded.Header.Hash(), decoded.Offset, decoded.Length}
	verdict, err := n.waitUntilAvailable(ctx, selected)
	if err == nil && validityErr != nil { // The node has learned the epoch in order to sample the block.
		err = n.verifyCommitment(commitment)
	}
	if err != nil {
		return Inclusion{Verdict: verdict}, err
	}
	return n.downloadRange(ctx, gateway, verdict, selected)
}

func (n *Node) verifyCommitment(commitment []byte) error {
	n.stateMutex.Lock()
	chain := n.follower.GetChain()
	n.stateMutex.Unlock()
	_, err := altda.Verify(chain, commitment)
	return err
}

// CheckGatewayURL returns the error that a read from gatewayURL would have for the URL alone.
func CheckGatewayURL(gatewayURL string) error {
	_, err := parseGatewayURL(gatewayURL)
	return err
}

func parseGatewayURL(text string) (*url.URL, error) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, errors.New("invalid gateway URL, expected http://HOST:PORT or https://HOST:PORT")
	}
	return parsed, nil
}

func (r Range) validate() error {
	switch {
	case r.Height == 0 || r.Height > header.MaxHeight:
		return fmt.Errorf("height %d out of range [1, %d]", r.Height, header.MaxHeight)
	case r.Offset < 0 || r.Length < 1 || r.Length > square.MaxBlockLength-r.Offset:
		return fmt.Errorf("range with offset %d and length %d is empty or outside the largest block of %d bytes", r.Offset, r.Length, square.MaxBlockLength)
	}
	return nil
}

// waitUntilAvailable asks by height first, because only that recognizes a pruned block.
func (n *Node) waitUntilAvailable(ctx context.Context, selected Range) (Verdict, error) {
	verdict, err := n.WaitForHeight(ctx, selected.Height)
	if selected.HeaderHash != (Hash{}) && verdict.HeaderHash != selected.HeaderHash {
		if err == nil {
			verdict, err = n.WaitForHeader(ctx, selected.HeaderHash)
		} else {
			verdict = n.GetHeaderVerdict(selected.HeaderHash)
		}
	}
	switch {
	case err != nil:
		return verdict, err
	case verdict.Height != selected.Height:
		return verdict, fmt.Errorf("header %s has height %d, expected %d", verdict.HeaderHash, verdict.Height, selected.Height)
	case verdict.Status != StatusAvailable:
		return verdict, fmt.Errorf("%w: %s", ErrRejected, verdict.Reason)
	}
	return verdict, nil
}

// downloadRange runs only after the verdict, so the request's timing says nothing about the node's samples.
func (n *Node) downloadRange(ctx context.Context, gateway *url.URL, available Verdict, selected Range) (Inclusion, error) {
	inclusion := Inclusion{Verdict: available, Offset: selected.Offset}
	selected.HeaderHash = available.HeaderHash
	proof, err := n.downloadProof(ctx, gateway, selected)
	if errors.Is(err, errRangeRefused) {
		// The node keeps no header after a verdict, and a refusal proves nothing. The proof of one byte has the block's length.
		first, firstErr := n.downloadProof(ctx, gateway, Range{Height: selected.Height, HeaderHash: selected.HeaderHash, Length: 1})
		if blockLength := first.Header.Commitment.BlockLength; firstErr == nil && selected.Length > blockLength-selected.Offset {
			return inclusion, fmt.Errorf("range with offset %d and length %d is outside the block of %d bytes", selected.Offset, selected.Length, blockLength)
		}
	}
	if err != nil {
		return inclusion, gatewayError{err}
	}
	if inclusion.Data, err = proof.VerifyData(); err != nil {
		return inclusion, gatewayError{fmt.Errorf("%w: %w", errInvalidProof, err)}
	}
	return inclusion, nil
}

// downloadProof returns a proof for selected whose header is authenticated, and whose cells are not.
func (n *Node) downloadProof(ctx context.Context, gateway *url.URL, selected Range) (rangeproof.Proof, error) {
	target := gateway.JoinPath("v1", "blocks", strconv.FormatUint(selected.Height, 10), "range")
	target.RawQuery = fmt.Sprintf("offset=%d&length=%d&header_hash=%s", selected.Offset, selected.Length, selected.HeaderHash)
	statusCode, body, err := n.dialer.Download(ctx, target, rangeproof.GetMaxEncodedSize(selected.Length))
	switch { // The browser's build does not link net/http.
	case err != nil:
		return rangeproof.Proof{}, fmt.Errorf("download the range from the gateway: %w", cmp.Or(ctx.Err(), err))
	case statusCode == 400:
		return rangeproof.Proof{}, fmt.Errorf("%w: %.300q", errRangeRefused, bytes.TrimSpace(body))
	case statusCode != 200:
		return rangeproof.Proof{}, fmt.Errorf("the gateway answered %d: %.300q", statusCode, bytes.TrimSpace(body))
	}
	proof, err := rangeproof.Decode(body)
	if err == nil && (proof.Header.Hash() != selected.HeaderHash || proof.Offset != selected.Offset || proof.Length != selected.Length) {
		err = fmt.Errorf("it is for %d bytes at offset %d under header %s", proof.Length, proof.Offset, proof.Header.Hash())
	}
	if err != nil {
		return rangeproof.Proof{}, fmt.Errorf("%w: %w", errInvalidProof, err)
	}
	return proof, nil
}

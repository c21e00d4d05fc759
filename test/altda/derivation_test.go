package altda_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"slices"
	"testing"

	altda "github.com/ethereum-optimism/optimism/op-alt-da"
	"github.com/ethereum-optimism/optimism/op-node/rollup"
	"github.com/ethereum-optimism/optimism/op-node/rollup/derive"
	"github.com/ethereum-optimism/optimism/op-node/rollup/derive/params"
	"github.com/ethereum-optimism/optimism/op-service/eth"
	"github.com/ethereum-optimism/optimism/op-service/log"
)

// Offsets in the calldata of a batcher transaction, for a roster of at most 8 nodes per role.
const (
	typeOffset           = 1
	layerOffset          = 2
	versionOffset        = 3
	rangeOffset          = 4
	headerOffset         = rangeOffset + 8
	networkIDOffset      = headerOffset + 1
	epochOffset          = headerOffset + 33
	heightOffset         = headerOffset + 37
	blockLengthOffset    = headerOffset + 45
	rowRootOffset        = headerOffset + 49
	certificateOffset    = headerOffset + 172
	storageSignersOffset = certificateOffset + 97
	relaySignersOffset   = storageSignersOffset + 1
)

// maxFrameLength is the limit that docs/op-stack.md states.
const maxFrameLength = 1_000_000

var discardLogger = log.NewLogger(log.DiscardHandler())

func newClient(address string) *altda.DAClient {
	return altda.NewDAClient("http://"+address, true, false)
}

// batchInbox yields the calldata of the batcher's transactions in one L1 block.
type batchInbox [][]byte

func (b *batchInbox) Next(context.Context) (eth.Data, error) {
	if len(*b) == 0 {
		return nil, io.EOF
	}
	calldata := (*b)[0]
	*b = (*b)[1:]
	return calldata, nil
}

// dataProvider connects the data source of one L1 block to a frame queue.
type dataProvider struct{ *derive.AltDADataSource }

func (p dataProvider) NextData(ctx context.Context) ([]byte, error) { return p.Next(ctx) }

func (dataProvider) Origin() eth.L1BlockRef { return eth.L1BlockRef{} }

// deriveFrames runs op-node's Alt-DA manager, data source and Holocene frame queue with no prior
// state. It returns every error at which op-node would retry or stop.
func deriveFrames(ctx context.Context, serverAddress string, inbox batchInbox) (frames []derive.Frame, err error) {
	config := altda.Config{CommitmentType: altda.GenericCommitmentType, ChallengeWindow: 1, ResolveWindow: 1}
	manager := altda.NewAltDAWithStorage(discardLogger, config, newClient(serverAddress), &altda.NoopMetrics{})
	source := derive.NewAltDADataSource(discardLogger, &inbox, nil, manager, 0, eth.L1BlockRef{})
	queue := derive.NewFrameQueue(discardLogger, &rollup.Config{HoloceneTime: new(uint64)}, dataProvider{source})
	for {
		switch frame, err := queue.NextFrame(ctx); {
		case err == nil:
			frames = append(frames, frame)
		case errors.Is(err, io.EOF) && !errors.Is(err, derive.ErrTemporary):
			return frames, nil
		case !errors.Is(err, derive.NotEnoughData):
			return frames, err
		}
	}
}

// encodeFrame returns the batcher's input for a channel of one frame.
func encodeFrame(t *testing.T, data []byte) []byte {
	input := bytes.NewBuffer([]byte{params.DerivationVersion0})
	requireNoError(t, (&derive.Frame{Data: data, IsLast: true}).MarshalBinary(input))
	return input.Bytes()
}

// submitFrame stores a channel of one frame, and returns the calldata that the batcher would post.
func submitFrame(t *testing.T, producer *altda.DAClient, data []byte) []byte {
	commitment, err := producer.SetInput(t.Context(), encodeFrame(t, data))
	requireNoError(t, err)
	return commitment.TxData()
}

func requireFrames(t *testing.T, serverAddress string, inbox batchInbox, expected ...[]byte) {
	t.Helper()
	frames, err := deriveFrames(t.Context(), serverAddress, inbox)
	if err != nil || !slices.EqualFunc(frames, expected, func(frame derive.Frame, data []byte) bool { return bytes.Equal(frame.Data, data) }) {
		t.Errorf("derivation returned %d frames and error %.1000v, expected the frames %.20q", len(frames), err, expected)
	}
}

// listInvalidCalldata derives every kind of invalid commitment from the calldata of two valid ones.
func listInvalidCalldata(valid, other []byte) map[string][]byte {
	replaceBytes := func(offset int, replacement ...byte) []byte {
		return slices.Concat(valid[:offset], replacement, valid[offset+len(replacement):])
	}
	flipBit := func(offset int) []byte { return replaceBytes(offset, valid[offset]^1) }
	hash := sha256.Sum256(slices.Concat([]byte("dasnet/header/v1"), valid[headerOffset:certificateOffset]))
	encodeLegacy := func(height, hash []byte) []byte { return slices.Concat(valid[:versionOffset], []byte{1}, height, hash) }
	height := valid[heightOffset:blockLengthOffset]
	otherSigners := byte(0b111111)
	if valid[storageSignersOffset] == otherSigners {
		otherSigners >>= 1
	}
	return map[string][]byte{
		"OnlyTypeByte":             valid[:layerOffset],
		"OnlyLayerByte":            valid[:versionOffset],
		"KeccakType":               replaceBytes(typeOffset, 0)[:layerOffset+32],
		"LayerByteOfNoLayer":       replaceBytes(layerOffset, 0xab),
		"OtherVersion":             flipBit(versionOffset),
		"UnknownVersion":           replaceBytes(versionOffset, 4),
		"EmptyRange":               replaceBytes(rangeOffset+4, 0, 0, 0, 0),
		"RangeBeyondBlock":         replaceBytes(rangeOffset+4, valid[blockLengthOffset:rowRootOffset]...),
		"RangeOverflows":           replaceBytes(rangeOffset, 0xff, 0xff, 0xff, 0xff),
		"RangeOmitted":             slices.Concat(valid[:rangeOffset], valid[headerOffset:]),
		"OtherHeaderVersion":       flipBit(headerOffset),
		"OtherNetwork":             flipBit(networkIDOffset),
		"EpochZero":                replaceBytes(epochOffset, 0, 0, 0, 0),
		"LaterEpoch":               flipBit(epochOffset),
		"UnknownHeight":            flipBit(heightOffset + 4),
		"BlockTooLong":             replaceBytes(blockLengthOffset, 0xff),
		"OtherRowRoot":             flipBit(rowRootOffset),
		"NoCertificate":            valid[:certificateOffset],
		"OtherCertificateVersion":  replaceBytes(certificateOffset, 2),
		"CertificateOfOtherHeader": replaceBytes(certificateOffset, other[certificateOffset:]...),
		"SignatureNotOnCurve":      flipBit(storageSignersOffset - 1),
		"IdentitySignature":        replaceBytes(certificateOffset+1, make([]byte, 96)...),
		"TooFewStorageSigners":     replaceBytes(storageSignersOffset, 0b111),
		"TooFewRelaySigners":       replaceBytes(relaySignersOffset, 0b11),
		"SignersWhoDidNotVote":     replaceBytes(storageSignersOffset, otherSigners, 0b111111),
		"SignerOutsideRoster":      replaceBytes(relaySignersOffset, valid[relaySignersOffset]|0x80),
		"NoRelaySigners":           valid[:relaySignersOffset],
		"TrailingByte":             slices.Concat(valid, []byte{0}),
		"LargestMempoolCalldata":   slices.Concat(valid, make([]byte, 128<<10)),
		"CalldataFillsL1Block":     slices.Concat(valid, make([]byte, 8<<20)),
		"LegacyWrongHash":          encodeLegacy(height, make([]byte, 32)),
		"LegacyUnknownHeight":      encodeLegacy([]byte{0, 0, 0, 0, 0, 1, 0, 0}, make([]byte, 32)),
		"LegacyOfNewBlock":         encodeLegacy(height, hash[:]),
	}
}

func checkInvalidCommitments(t *testing.T, producer *altda.DAClient, serverAddress string) {
	expected := []byte("frame behind the invalid commitment")
	original, valid := submitFrame(t, producer, []byte("original")), submitFrame(t, producer, expected)
	for name, invalid := range listInvalidCalldata(original, valid) {
		t.Run(name, func(t *testing.T) {
			requireFrames(t, serverAddress, batchInbox{valid, invalid, valid}, expected, expected)
		})
	}
}

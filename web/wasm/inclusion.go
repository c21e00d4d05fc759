//go:build js

package main

import (
	"context"
	"errors"
	"syscall/js"

	"github.com/baltra/dasnet/light"
)

func (b *binding) readRange(ctx context.Context, parameter js.Value) (result any, err error) {
	selected := light.Range{Height: uint64(parameter.Get("height").Int()), Offset: parameter.Get("offset").Int(), Length: parameter.Get("length").Int()}
	if hash := parameter.Get("headerHash"); !hash.IsNull() {
		if selected.HeaderHash, err = light.ParseHash(hash.String()); err != nil {
			return nil, err
		}
	}
	return convertInclusion(b.node.ReadRange(ctx, parameter.Get("gateway").String(), selected))
}

func (b *binding) readCommitment(ctx context.Context, parameter js.Value) (any, error) {
	commitment := make([]byte, parameter.Get("commitment").Length())
	js.CopyBytesToGo(commitment, parameter.Get("commitment"))
	return convertInclusion(b.node.ReadCommitment(ctx, parameter.Get("gateway").String(), commitment))
}

// convertInclusion returns only the verdict on a pruned or rejected block, from which the page creates an error.
func convertInclusion(inclusion light.Inclusion, err error) (any, error) {
	converted := convertVerdict(inclusion.Verdict)
	if errors.Is(err, light.ErrPruned) || errors.Is(err, light.ErrRejected) {
		return converted, nil
	}
	data := js.Global().Get("Uint8Array").New(len(inclusion.Data))
	js.CopyBytesToJS(data, inclusion.Data)
	converted["offset"], converted["data"] = inclusion.Offset, data
	return converted, err
}

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/store/archive"
)

var errNotArchived = errors.New("it has no such block")

// readArchivedBlock returns the verified block that selected identifies. One of its fields may be zero.
func readArchivedBlock(ctx context.Context, source *archive.Archive, reader *client.Reader, selected altda.BlockID) (block archive.Block, err error) {
	if selected.Height == 0 || selected.Hash == (client.Hash{}) {
		// The servers go first, because the archive also has the blocks that a restore has replaced.
		if certified, lookupErr := findHeader(ctx, reader, selected); lookupErr == nil {
			selected = altda.GetBlockID(certified.Header)
		} else if selected, err = findArchivedBlock(ctx, source, selected); err != nil {
			return block, err
		}
	}
	err = archive.Retry(ctx, archive.RetryTimeout, func() (err error) {
		block, err = source.ReadCertifiedBlock(ctx, selected)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		err = errNotArchived
	}
	return block, err
}

// findArchivedBlock completes selected from a listing, which covers the whole archive if it has no height.
func findArchivedBlock(ctx context.Context, source *archive.Archive, selected altda.BlockID) (altda.BlockID, error) {
	var hashes []client.Hash
	for listed, err := range source.ListBlocks(ctx, max(selected.Height, 1), cmp.Or(selected.Height, header.MaxHeight)) {
		if err != nil || listed.Hash == selected.Hash {
			return listed.BlockID, err
		}
		if selected.Height != 0 {
			hashes = append(hashes, listed.Hash)
		}
	}
	switch len(hashes) {
	case 0:
		return selected, errNotArchived
	case 1:
		return altda.BlockID{Height: selected.Height, Hash: hashes[0]}, nil
	}
	return selected, fmt.Errorf("height %d has %d blocks, so select one of %v with --header-hash", selected.Height, len(hashes), hashes)
}

// selectRange is readFromServers for an archived block.
func (f getFlags) selectRange(chain *epoch.Chain, block archive.Block) (data, proof []byte, err error) {
	offset, length := f.getRange(len(block.Data))
	if length > len(block.Data)-offset {
		return nil, nil, fmt.Errorf("range with offset %d and length %d is outside the block of %d bytes", offset, length, len(block.Data))
	}
	if f.proofFile != "" {
		proof, err = client.ProveBlockRange(chain.ExportRoot(), convertArchivedBlock(chain, block), offset, length)
	}
	return block.Data[offset:][:length], proof, err
}

// convertArchivedBlock clears an invalid signature. No hash covers it, so it can be damaged in a valid object.
func convertArchivedBlock(chain *epoch.Chain, block archive.Block) client.Block {
	if chain.VerifyHeader(block.Header) != nil {
		block.Header.Signature = client.Header{}.Signature
	}
	return client.Block{CertifiedHeader: client.CertifiedHeader{Header: block.Header, Certificate: block.Certificate}, Data: block.Data}
}

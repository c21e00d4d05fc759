package archive

import (
	"context"
	"fmt"
	"iter"
	"path"
	"strconv"
	"strings"

	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/header"
)

// ListedBlock is the unverified object of a block.
type ListedBlock struct {
	altda.BlockID
	// Size is that of the object in bytes.
	Size int64
}

// ListBlocks yields the objects of the heights [first, last] in ascending order. A height has several after
// the servers were restored from a backup. An error is the last result.
func (a *Archive) ListBlocks(ctx context.Context, first, last uint64) iter.Seq2[ListedBlock, error] {
	return func(yield func(ListedBlock, error) bool) {
		for afterKey := a.formatHeightPrefix(first); first <= last; {
			var objects []ObjectInfo
			err := Retry(ctx, RetryTimeout, func() (err error) {
				objects, err = a.store.ListObjects(ctx, fmt.Sprintf("%x", a.network.ID), afterKey)
				return err
			})
			if err != nil {
				yield(ListedBlock{}, err)
				return
			}
			if len(objects) == 0 {
				return
			}
			for _, object := range objects {
				if object.Key <= afterKey {
					yield(ListedBlock{}, fmt.Errorf("the store listed the key %.200q after %q, expected ascending keys", object.Key, afterKey))
					return
				}
				afterKey = object.Key
				if id, isBlock := a.parseBlockKey(object.Key); isBlock && (id.Height > last || !yield(ListedBlock{id, object.Size}, nil)) {
					return
				}
			}
		}
	}
}

func (a *Archive) parseBlockKey(key string) (id altda.BlockID, isBlock bool) {
	heightText, hashText, _ := strings.Cut(path.Base(key), "-")
	id.Height, _ = strconv.ParseUint(heightText, 10, 64)
	id.Hash, _ = header.ParseHash(hashText)
	return id, a.formatBlockKey(id) == key
}

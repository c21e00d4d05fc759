package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"net/http"
	"slices"
	"sync"
)

const maxRetryKeyCount = 1024

type idempotencyContextKey struct{}

// WithIdempotencyKey returns a context under which a [Submitter] sends key, of 1 to 255 bytes,
// instead of a random one. The producer answers every submission with that key with the first
// receipt, so a key that the rollup stores or derives makes retries exact across its own restarts.
//
// The producer keeps the keys on its disk: those of every pending block, and those of its newest
// 4,096 receipts for a quarter of the network's retention period from the block's certificate.
// The key of a blob belongs to its namespace, and lasts for at most 1,024 blocks of blobs.
func WithIdempotencyKey(ctx context.Context, key string) context.Context {
	return context.WithValue(ctx, idempotencyContextKey{}, key)
}

// getIdempotencyKey returns the key of ctx, or else previousKey, or else a random key.
func getIdempotencyKey(ctx context.Context, previousKey string) string {
	explicitKey, _ := ctx.Value(idempotencyContextKey{}).(string)
	return cmp.Or(explicitKey, previousKey, rand.Text())
}

func isKeyConflict(err error) bool {
	refusal, isRefusal := errors.AsType[*SubmitError](err)
	return isRefusal && refusal.StatusCode == http.StatusUnprocessableEntity
}

// retryKeys remembers the keys of the most recent failed submissions.
type retryKeys struct {
	mutex   sync.Mutex
	entries []retryKey // oldest first
}

type retryKey struct {
	path        string
	blockLength int
	blockHash   [sha256.Size]byte
	key         string
}

func (r *retryKeys) storeKey(path string, block []byte, key string) {
	entry := retryKey{path, len(block), sha256.Sum256(block), key}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.entries) == maxRetryKeyCount {
		r.entries = slices.Delete(r.entries, 0, 1)
	}
	r.entries = append(r.entries, entry)
}

// takeKey removes and returns the key of block, or "". It hashes block only if a failed one had its length.
func (r *retryKeys) takeKey(path string, block []byte) string {
	getHash := sync.OnceValue(func() [sha256.Size]byte { return sha256.Sum256(block) })
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, entry := range r.entries {
		if entry.path == path && entry.blockLength == len(block) && entry.blockHash == getHash() {
			r.entries = slices.Delete(r.entries, index, index+1)
			return entry.key
		}
	}
	return ""
}

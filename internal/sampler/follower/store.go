package follower

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/sampler"
	"github.com/baltra/dasnet/internal/sampler/store"
)

const (
	blockKeyPrefix = "block-"
	// A stored link is split into values of a version byte and up to linkPartSize bytes.
	linkPartVersion, linkPartSize = 1, 4<<10 - 1
)

var (
	epochKeyPattern      = regexp.MustCompile(`^e[0-9a-f]{4}-`)
	epochBlockKeyPattern = regexp.MustCompile(`^e[0-9a-f]{4}-[0-9a-f]{26}$`)
	// stateKeys are the keys of a Sampler besides its block records.
	stateKeys = []string{"progress", "skip", "clock", "contacts", "incarnations", "unreadable"}
)

// IsBlockKey reports whether key names a block record of any epoch.
func IsBlockKey(key string) bool {
	return sampler.IsBlockKey(key) || epochBlockKeyPattern.MatchString(key)
}

// epochStore is the part of a store that one epoch's Sampler sees. The root epoch has the keys as they are.
// Any other has a prefix, which replaces that of a block record, so that no key gets longer than that.
type epochStore struct {
	reader store.Reader
	prefix string
}

// newEpochStore returns the view of the epoch that follows linkCount links.
func newEpochStore(reader store.Reader, linkCount int) epochStore {
	if linkCount == 0 {
		return epochStore{reader: reader}
	}
	return epochStore{reader, fmt.Sprintf("e%04x-", linkCount)}
}

func (s epochStore) toStoredKey(key string) string {
	if s.prefix == "" {
		return key
	}
	return s.prefix + strings.TrimPrefix(key, blockKeyPrefix)
}

func (s epochStore) toSamplerKey(storedKey string) (key string, isOwned bool) {
	if s.prefix == "" {
		return storedKey, !epochKeyPattern.MatchString(storedKey)
	}
	if key, isOwned = strings.CutPrefix(storedKey, s.prefix); isOwned && IsBlockKey(storedKey) {
		key = blockKeyPrefix + key
	}
	return key, isOwned
}

// Get implements store.Reader.
func (s epochStore) Get(key string) ([]byte, error) { return s.reader.Get(s.toStoredKey(key)) }

// List implements store.Reader.
func (s epochStore) List() (keys []string, err error) {
	storedKeys, err := s.reader.List()
	for _, storedKey := range storedKeys {
		if key, isOwned := s.toSamplerKey(storedKey); isOwned {
			keys = append(keys, key)
		}
	}
	return keys, err
}

// hasState reports whether storedKeys include the epoch's progress or one of its blocks.
func (s epochStore) hasState(storedKeys []string) bool {
	return slices.ContainsFunc(storedKeys, func(storedKey string) bool {
		key, isOwned := s.toSamplerKey(storedKey)
		return isOwned && (key == stateKeys[0] || sampler.IsBlockKey(key))
	})
}

func (s epochStore) appendWrites(dst, writes []sampler.Write) []sampler.Write {
	for _, write := range writes {
		dst = append(dst, sampler.Write{Key: s.toStoredKey(write.Key), Value: write.Value})
	}
	return dst
}

func (s epochStore) appendStateDeletions(dst []sampler.Write) []sampler.Write {
	for _, key := range stateKeys {
		dst = append(dst, sampler.Write{Key: s.toStoredKey(key)})
	}
	return dst
}

func getLinkKey(linkCount, partIndex int) string {
	return fmt.Sprintf("link-%04x-%d", linkCount, partIndex)
}

// saveLinks stores the links above afterEpoch.
func (f *Follower) saveLinks(afterEpoch uint32) {
	for _, link := range f.chain.ListLinks(afterEpoch) {
		linkCount, partIndex := int(link.Epoch()-f.chain.Root().Epoch), 0
		for part := range slices.Chunk(link.Encode(), linkPartSize) {
			f.output.Writes = append(f.output.Writes, sampler.Write{Key: getLinkKey(linkCount, partIndex), Value: append([]byte{linkPartVersion}, part...)})
			partIndex++
		}
		f.output.Writes = append(f.output.Writes, sampler.Write{Key: getLinkKey(linkCount, partIndex)}) // An invalid link may have been longer.
	}
}

// readLink returns nil if the store lacks the link. An unreadable part yields a link that does not verify.
func (f *Follower) readLink(linkCount int) (encoded []byte) {
	for partIndex := 0; len(encoded) <= epoch.MaxLinkSize; partIndex++ {
		value, _ := f.config.Store.Get(getLinkKey(linkCount, partIndex))
		part, isValid := bytes.CutPrefix(value, []byte{linkPartVersion})
		if !isValid || len(part) == 0 {
			break
		}
		encoded = append(encoded, part...)
	}
	return encoded
}

// loadChain verifies the stored links, and stores those of the chain that follow them. Relays replace a damaged one.
func (f *Follower) loadChain() error {
	storedCount := 0
	for ; ; storedCount++ {
		encoded := f.readLink(storedCount + 1)
		if encoded == nil {
			break
		}
		err := f.extendChain(encoded)
		if errors.Is(err, epoch.ErrConflict) {
			return fmt.Errorf("the store's verdicts rest on other links than the network file has; "+
				"use the earlier network file, or delete the whole store and start again: %w", err)
		} else if err != nil {
			f.config.Logger.Warn("ignoring a stored link", "key", getLinkKey(storedCount+1, 0), "error", err)
			break
		}
	}
	f.saveLinks(f.chain.Root().Epoch + uint32(storedCount))
	return nil
}

// ReloadStore adds what another node has stored since Suspend, so that its final verdicts stay final. The next Advance reports them.
func (f *Follower) ReloadStore() error {
	for _, e := range f.epochs {
		if e.sampler != nil {
			if err := e.sampler.ReloadStore(); err != nil {
				return err
			}
		}
	}
	previous := f.chain
	if err := f.loadChain(); err != nil {
		return err
	}
	if f.loadTrust(); f.chain != previous {
		f.links = linkSearch{}
	}
	return f.followNewEpochs()
}

// IsObsoleteWrite reports whether write, which has failed, would now remove a record that may hold a final verdict. Call it after ReloadStore.
func (f *Follower) IsObsoleteWrite(write sampler.Write) bool {
	for _, e := range f.epochs {
		if key, isOwned := e.store.toSamplerKey(write.Key); isOwned && e.sampler != nil {
			return e.sampler.IsObsoleteWrite(sampler.Write{Key: key, Value: write.Value})
		}
	}
	return false
}

// GetReadError returns why a stored block record could not be loaded, or nil if all were.
func (f *Follower) GetReadError() error {
	for _, e := range f.epochs {
		if e.sampler != nil && e.sampler.GetReadError() != nil {
			return e.sampler.GetReadError()
		}
	}
	return nil
}

// HasSkip reports whether a skip is pending or stored.
func (f *Follower) HasSkip() bool {
	return slices.ContainsFunc(f.listFollowed(), (*sampler.Sampler).HasSkip)
}

// TakeSkipWrites returns the writes that bring the stored skip up to date. Only a suspended node needs the call.
func (f *Follower) TakeSkipWrites() (writes []sampler.Write) {
	for _, e := range f.epochs {
		if e.sampler != nil {
			writes = e.store.appendWrites(writes, e.sampler.TakeSkipWrites())
		}
	}
	return writes
}

package packer

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/server/service"
)

const (
	// minHeldBytes is what a blob counts as at least. It covers the buffers of its connection.
	minHeldBytes = 16 << 10
	// maxTenantBlobCount leaves the other tenants a quarter of the port's connections, of which each waiting blob holds one.
	maxTenantBlobCount = 1536
	// readSize is the unit of hashing, which overlaps the transfer.
	readSize = 256 << 10
)

// ErrBacklog refuses the blob of a tenant that has its share of the producer's memory.
var ErrBacklog = errors.New("the tenant's backlog is full")

// memoryTable shares a number of bytes between the tenants. A tenant may hold as much as remains free,
// so n tenants with backlogs leave 1/(n+1) to the others, and no stalled upload needs to be evicted.
type memoryTable struct {
	mutex               sync.Mutex
	capacity, heldBytes int
	tenants             map[string]tenantUsage
}

type tenantUsage struct{ byteCount, blobCount int }

func newMemoryTable(capacity int) *memoryTable {
	return &memoryTable{capacity: capacity, tenants: map[string]tenantUsage{}}
}

func (m *memoryTable) countBytes() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.heldBytes
}

// resizeHolding changes what one blob holds from oldSize to newSize bytes. Only growth fails.
func (m *memoryTable) resizeHolding(tenant string, oldSize, newSize int) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	usage, freeBytes := m.tenants[tenant], m.capacity-m.heldBytes+oldSize
	usage.byteCount, usage.blobCount = usage.byteCount-oldSize, usage.blobCount-min(oldSize, 1)
	switch {
	case newSize <= oldSize:
	case usage.blobCount > 0 && usage.byteCount+newSize > freeBytes-newSize, usage.blobCount >= maxTenantBlobCount:
		return fmt.Errorf("%w: %d of its blobs with %d bytes wait for a block", ErrBacklog, usage.blobCount, usage.byteCount)
	case newSize > freeBytes:
		return fmt.Errorf("%w: blobs of %d bytes wait for a block, and one of %d would exceed the limit of %d", blocklog.ErrOverloaded, m.heldBytes, newSize, m.capacity)
	}
	m.heldBytes += newSize - oldSize
	if m.tenants[tenant] = (tenantUsage{usage.byteCount + newSize, usage.blobCount + min(newSize, 1)}); m.tenants[tenant].blobCount == 0 {
		delete(m.tenants, tenant)
	}
	return nil
}

// Upload is a received blob. It is not safe for concurrent use.
type Upload struct {
	memory    *memoryTable
	tenant    string
	heldBytes int
	buffer    *bufferpool.Buffer
	data      []byte // the received prefix of buffer
	hash      [sha256.Size]byte
}

func newTooLargeError(length int64, maxLength int) error {
	return fmt.Errorf("%w: %d bytes exceed the maximum of %d, which leaves room for the blob index", blocklog.ErrTooLarge, length, max(maxLength, 0))
}

// Receive reads a blob of at most maxLength bytes. tenant names the queue that it will join. The caller must call Submit or Upload.Release.
func (p *Packer) Receive(tenant string, source blocklog.Source, maxLength int) (*Upload, error) {
	if source.DeclaredLength == 0 {
		return nil, blocklog.ErrEmpty
	} else if source.DeclaredLength > int64(maxLength) || maxLength <= 0 {
		return nil, newTooLargeError(max(source.DeclaredLength, 1), maxLength)
	}
	upload := &Upload{memory: p.memory, tenant: tenant}
	if err := upload.readBody(source, maxLength); err != nil {
		upload.Release()
		return nil, err
	}
	// An expiring deadline would cancel the request while it waits for a certificate.
	_ = source.SetReadDeadline(time.Time{})
	return upload, nil
}

func (u *Upload) readBody(source blocklog.Source, maxLength int) error {
	hasher, firstCapacity := sha256.New(), int(source.DeclaredLength)
	if firstCapacity < 0 {
		firstCapacity = minHeldBytes
	}
	for {
		if len(u.data) == cap(u.data) {
			if err := u.growBuffer(min(max(firstCapacity, 2*len(u.data)), maxLength)); err != nil {
				return err
			}
		}
		_ = source.SetReadDeadline(time.Now().Add(service.TransferTimeout))
		chunk := u.data[len(u.data):min(cap(u.data), len(u.data)+readSize)]
		count, err := source.Body.Read(chunk)
		hasher.Write(chunk[:count])
		switch u.data = u.data[:len(u.data)+count]; {
		case err != nil && !errors.Is(err, io.EOF):
			return fmt.Errorf("%w after %d bytes: %w", blocklog.ErrBody, len(u.data), err)
		case len(u.data) > maxLength:
			return newTooLargeError(int64(len(u.data)), maxLength)
		case err != nil && len(u.data) == 0:
			return blocklog.ErrEmpty
		case err != nil:
			hasher.Sum(u.hash[:0])
			return nil
		}
	}
}

// growBuffer reserves and allocates room for capacity bytes, and one more to detect the end of the body.
func (u *Upload) growBuffer(capacity int) error {
	heldBytes := max(capacity, minHeldBytes)
	if err := u.memory.resizeHolding(u.tenant, u.heldBytes, heldBytes); err != nil {
		return err
	}
	defer u.buffer.Release()
	u.heldBytes, u.buffer = heldBytes, bufferpool.GetExact(capacity+1)
	u.data = append(u.buffer.Bytes[:0:capacity+1], u.data...)
	return nil
}

// Data returns the blob. It is valid until Release.
func (u *Upload) Data() []byte { return u.data }

// Release returns the upload's memory. It is idempotent.
func (u *Upload) Release() {
	_ = u.memory.resizeHolding(u.tenant, u.heldBytes, 0)
	u.buffer.Release()
	u.heldBytes, u.buffer, u.data = 0, nil, nil
}

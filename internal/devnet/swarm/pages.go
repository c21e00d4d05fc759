package swarm

import (
	"fmt"
	"sync"
)

// mappingSize is the unit in which a pageAllocator grows.
const mappingSize = 16 << 20

// pageAllocator takes the place of the light nodes' disks. Stored records are most of a swarm's memory, and
// in the Go heap the collector would match them with as much garbage. It reuses pages, and never unmaps them.
type pageAllocator struct {
	// pageSize is the size of the largest record. It is set before the first use.
	pageSize int

	mutex     sync.Mutex
	freePages [][]byte
	unused    []byte // The rest of the last mapping.
}

// isPaged reports whether a store keeps value in a page.
func (a *pageAllocator) isPaged(value []byte) bool {
	return a.pageSize/2 < len(value) && len(value) <= a.pageSize
}

// allocatePage returns an empty slice with a capacity of pageSize.
func (a *pageAllocator) allocatePage() (page []byte, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if last := len(a.freePages) - 1; last >= 0 {
		page, a.freePages = a.freePages[last], a.freePages[:last]
		return page, nil
	}
	if len(a.unused) < a.pageSize {
		if a.unused, err = mapMemory(mappingSize); err != nil {
			return nil, fmt.Errorf("map %d bytes for stored records: %w", mappingSize, err)
		}
	}
	page, a.unused = a.unused[:0:a.pageSize], a.unused[a.pageSize:]
	return page, nil
}

func (a *pageAllocator) freePage(page []byte) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.freePages = append(a.freePages, page[:0])
}

// reservePages makes pageCount pages resident and free, as they are once nodes prune as many records as they store.
// On a virtual machine, the first write to a page can cost more than verifying a block's samples.
func (a *pageAllocator) reservePages(pageCount int) (err error) {
	pages := make([][]byte, pageCount)
	for index := range pages {
		if pages[index], err = a.allocatePage(); err != nil {
			return err
		}
	}
	for _, page := range pages {
		clear(page[:a.pageSize])
		a.freePage(page)
	}
	return nil
}

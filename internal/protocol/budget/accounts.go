package budget

import (
	"sync/atomic"
)

// Process divides the budgets of one process among the epochs that it runs. The zero value is ready for concurrent use.
type Process struct {
	// usedSizes is the sum over all Accounts.
	usedSizes [shareCount]atomic.Int64
	active    atomic.Pointer[Accounts]
	// cacheCeiling is the argument of SetCacheCeiling, or nil.
	cacheCeiling atomic.Pointer[int64]
}

// Accounts holds one epoch's Account of each Share.
type Accounts struct {
	process  *Process
	epoch    uint32
	accounts [shareCount]Account
}

// Account is what one epoch uses of one Share. It is safe for concurrent use.
type Account struct {
	owner    *Accounts
	share    Share
	size     int
	usedSize atomic.Int64
}

// NewAccounts returns the Accounts of a process that runs one epoch.
func NewAccounts(sizes Sizes) *Accounts { return new(Process).OpenAccounts(0, sizes) }

// NewAccount returns an Account of size bytes that is shared with no other epoch.
func NewAccount(size int) *Account { return NewAccounts(Sizes{Decoders: size}).Get(Decoders) }

// OpenAccounts returns the empty Accounts of an epoch. The caller must call Close.
func (p *Process) OpenAccounts(epoch uint32, sizes Sizes) *Accounts {
	opened := &Accounts{process: p, epoch: epoch}
	for share, size := range sizes {
		account := &opened.accounts[share]
		account.owner, account.share, account.size = opened, Share(share), size
	}
	return opened
}

// SetActive names the epoch that carries new blocks, or none with nil. Earlier epochs
// together get half of each budget, so that their members cannot exhaust the active epoch's.
func (p *Process) SetActive(active *Accounts) { p.active.Store(active) }

// SetCacheCeiling lowers RecentBlocks to size while other memory is in use, but not below half of its budget.
func (p *Process) SetCacheCeiling(size int64) { p.cacheCeiling.Store(&size) }

// GetUsedSize returns what all epochs use of share.
func (p *Process) GetUsedSize(share Share) int { return int(p.usedSizes[share].Load()) }

// Get returns the Account of share.
func (a *Accounts) Get(share Share) *Account { return &a.accounts[share] }

// Close returns to the process what the epoch still uses. Call it after the epoch's last use of an Account.
func (a *Accounts) Close() {
	a.process.active.CompareAndSwap(a, nil)
	for share := range a.accounts {
		a.accounts[share].SetUsedSize(0)
	}
}

// GetSize returns the budget of the whole process, which is constant.
func (a *Account) GetSize() int { return a.size }

// GetLimit returns how much this epoch may use now: the budget without what other epochs use.
func (a *Account) GetLimit() int {
	process := a.owner.process
	size, othersSize := a.size, process.GetUsedSize(a.share)-a.GetUsedSize()
	if ceiling := process.cacheCeiling.Load(); a.share == RecentBlocks && ceiling != nil {
		size = int(min(max(*ceiling, int64(size/2)), int64(size)))
	}
	active := process.active.Load()
	if active == nil || a.owner.epoch >= active.epoch {
		return max(0, size-othersSize)
	}
	inactiveSize := othersSize - active.Get(a.share).GetUsedSize()
	return max(0, min(size-othersSize, size/2-inactiveSize))
}

// GetUsedSize returns what this epoch uses.
func (a *Account) GetUsedSize() int { return int(a.usedSize.Load()) }

// IsExceeded reports whether this epoch uses more than GetLimit.
func (a *Account) IsExceeded() bool { return a.GetUsedSize() > a.GetLimit() }

// AddUsedSize records a change of use, whatever the limit, and returns the new GetUsedSize.
func (a *Account) AddUsedSize(change int) int {
	a.owner.process.usedSizes[a.share].Add(int64(change))
	return int(a.usedSize.Add(int64(change)))
}

// SetUsedSize is AddUsedSize for a caller that computes its own total.
func (a *Account) SetUsedSize(size int) {
	a.owner.process.usedSizes[a.share].Add(int64(size) - a.usedSize.Swap(int64(size)))
}

// TryAcquire adds size to the use, unless that would exceed GetLimit. After a success, the caller must call Release.
func (a *Account) TryAcquire(size int) bool {
	isAcquired := a.AddUsedSize(size) <= a.GetLimit()
	if !isAcquired {
		a.Release(size)
	}
	return isAcquired
}

// Release undoes TryAcquire.
func (a *Account) Release(size int) { a.AddUsedSize(-size) }

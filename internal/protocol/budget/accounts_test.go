package budget

import (
	"math/rand/v2"
	"testing"
)

func TestEpochsTogetherStayWithinEachBudget(t *testing.T) {
	const size = 1000
	var process Process
	random := rand.New(rand.NewPCG(1, 2))
	var epochs []*Accounts
	for number := range uint32(4) {
		epochs = append(epochs, process.OpenAccounts(number, Sizes{Uploads: size}))
	}
	for range 10_000 {
		epoch := epochs[random.IntN(len(epochs))]
		switch account := epoch.Get(Uploads); random.IntN(20) {
		case 0:
			process.SetActive(epoch)
		case 1:
			epoch.Close()
		case 2, 3, 4, 5:
			account.Release(random.IntN(account.GetUsedSize() + 1))
		default:
			account.TryAcquire(random.IntN(size / 3))
		}
		usedSize := 0
		for _, epoch := range epochs {
			usedSize += epoch.Get(Uploads).GetUsedSize()
		}
		if usedSize > size || usedSize != process.GetUsedSize(Uploads) {
			t.Fatalf("the epochs use %d bytes and the process counts %d, expected equal values of at most %d", usedSize, process.GetUsedSize(Uploads), size)
		}
	}
}

func TestEarlierEpochsLeaveHalfOfABudgetToTheActiveOne(t *testing.T) {
	var process Process
	sizes := Sizes{SendQueues: 100}
	active, first, second := process.OpenAccounts(3, sizes), process.OpenAccounts(1, sizes), process.OpenAccounts(2, sizes)
	process.SetActive(active)
	for _, inactive := range []*Accounts{first, second} {
		for range 100 {
			inactive.Get(SendQueues).TryAcquire(1)
		}
	}
	if limit := active.Get(SendQueues).GetLimit(); limit != 50 {
		t.Errorf("the active epoch's limit is %d, expected 50", limit)
	}
	if first.Close(); active.Get(SendQueues).GetLimit() != 100 {
		t.Errorf("the active epoch's limit is %d after the other has closed, expected 100", active.Get(SendQueues).GetLimit())
	}
}

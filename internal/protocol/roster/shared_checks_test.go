package roster

import (
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
)

func TestSignatureChecksAreSharedOnlyOnRequestAndForIdenticalBytes(t *testing.T) {
	unshared := new(Network)
	shared := unshared.WithSharedSignatureChecks()
	accept, refuse := func() bool { return true }, func() bool { return false }
	for _, network := range []*Network{unshared, shared} {
		network.CheckSignature([]byte("ab"), []byte("c"), accept)
		if isReused := network.CheckSignature([]byte("ab"), []byte("c"), refuse); isReused != (network == shared) {
			t.Errorf("result reused: %t, expected %t", isReused, network == shared)
		}
		for _, other := range []signedMessage{{"a", "bc"}, {"ab", "d"}, {"xb", "c"}} {
			if network.CheckSignature([]byte(other.message), []byte(other.signature), refuse) {
				t.Errorf("result was reused for %+v", other)
			}
		}
	}
}

func TestConcurrentCallersShareOneSignatureCheck(t *testing.T) {
	const callerCount = 100
	network := new(Network).WithSharedSignatureChecks()
	var checkCount atomic.Int32
	var started, finished sync.WaitGroup
	started.Add(callerCount)
	verify := func() bool {
		checkCount.Add(1)
		started.Wait()
		return true
	}
	for range callerCount {
		finished.Go(func() {
			started.Done()
			if !network.CheckSignature(nil, nil, verify) {
				t.Error("a caller did not receive the result of the check")
			}
		})
	}
	finished.Wait()
	if checkCount.Load() != 1 {
		t.Errorf("%d checks, expected 1", checkCount.Load())
	}
}

func TestSharedSignatureChecksAreBounded(t *testing.T) {
	network := new(Network).WithSharedSignatureChecks()
	for index := range 2 * sharedCheckCapacity {
		network.CheckSignature([]byte(strconv.Itoa(index)), nil, func() bool { return false })
	}
	if count := len(network.sharedChecks.results); count != sharedCheckCapacity {
		t.Errorf("%d results, expected %d", count, sharedCheckCapacity)
	}
}

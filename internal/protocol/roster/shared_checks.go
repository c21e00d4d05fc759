package roster

import (
	"sync"
)

// sharedCheckCapacity bounds the results that a network remembers. It covers the header
// signatures and certificates of 2,048 blocks, in less than 2 MiB.
const sharedCheckCapacity = 4096

// signedMessage identifies a signature check within one network.
type signedMessage struct{ message, signature string }

// sharedChecks memoizes signature checks, and evicts the oldest one when it is full.
type sharedChecks struct {
	lock    sync.Mutex
	results map[signedMessage]func() bool
	// order lists the keys of results, oldest first.
	order []signedMessage
	// successors maps the hash of a verified link to a func() (*Network, error).
	successors sync.Map
}

// WithSharedSignatureChecks returns a copy of n whose users share the results of CheckSignature.
//
// It saves one pairing check and one Ed25519 verification per light node and block, and is meant for
// simulations that host thousands of light nodes in one process. It is off by default because a real
// light node has no one to share with, so CPU times measured with it understate that node's cost.
// See journal/library-cryptography.md.
func (n *Network) WithSharedSignatureChecks() *Network {
	shared := *n
	shared.sharedChecks = &sharedChecks{results: make(map[signedMessage]func() bool)}
	return &shared
}

// CheckSignature returns the result of verify, which must depend only on n's keys, message and signature.
// If n shares signature checks, concurrent and later calls with the same bytes use one call of verify.
func (n *Network) CheckSignature(message, signature []byte, verify func() bool) bool {
	if n.sharedChecks == nil {
		return verify()
	}
	getResult := n.sharedChecks.registerCheck(signedMessage{string(message), string(signature)}, verify)
	return getResult()
}

func (c *sharedChecks) registerCheck(key signedMessage, verify func() bool) (getResult func() bool) {
	c.lock.Lock()
	defer c.lock.Unlock()
	if getResult, found := c.results[key]; found {
		return getResult
	}
	if len(c.order) == sharedCheckCapacity {
		delete(c.results, c.order[0])
		c.order = c.order[1:]
	}
	c.order = append(c.order, key)
	c.results[key] = sync.OnceValue(verify)
	return c.results[key]
}

func (c *sharedChecks) registerSuccessor(linkHash [32]byte, decode func() (*Network, error)) (getNetwork func() (*Network, error)) {
	registered, _ := c.successors.LoadOrStore(linkHash, sync.OnceValues(decode))
	return registered.(func() (*Network, error))
}

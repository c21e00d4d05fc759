package relay

import (
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/service"
)

// Limits holds the bounds that tests reach on purpose.
type Limits = limits

// NewWithLimits is New, with the default limits as modified by modify.
func NewWithLimits(runtime *service.Runtime, modify func(*Limits)) (*Relay, error) {
	modified := getDefaultLimits(runtime.Network)
	modify(&modified)
	return newRelay(runtime, modified)
}

// SetMaxClientCount replaces Options.MaxClientCount for a relay that runs through ListTasks.
func (r *Relay) SetMaxClientCount(count int) { r.frontend.SetMaxClientCount(count) }

// WasCertified reports whether the relay has verified an offered certificate of hash.
func (r *Relay) WasCertified(hash header.Hash) bool { return r.replica.WasCertified(hash) }

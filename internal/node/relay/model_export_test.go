package relay

import "github.com/baltra/dasnet/internal/node/relay/liveness"

// SetYield replaces runtime.Gosched in the measurement of the load. It must precede ListTasks.
func (r *Relay) SetYield(yield func()) { r.yield = yield }

// GetMonitor returns the relay's failure detector.
func (r *Relay) GetMonitor() *liveness.Monitor { return r.monitor }

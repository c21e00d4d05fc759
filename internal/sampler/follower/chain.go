package follower

import "github.com/baltra/dasnet/internal/protocol/epoch"

// GetChain returns the epochs that the node has verified.
func (f *Follower) GetChain() *epoch.Chain { return f.chain }

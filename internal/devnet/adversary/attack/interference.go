package attack

import (
	"cmp"
	"fmt"

	"github.com/baltra/dasnet/internal/devnet/scenario"
)

// Obstruct is a behavior of a group of relays. Steer is the other.
const Obstruct = "obstruct"

// Values of Interference.Method, besides MethodDrop and MethodDelay.
const (
	MethodCorrupt = "corrupt"
	MethodHints   = "hints"
)

// Interference is what a group of relays does to the samples of all blocks.
type Interference struct {
	Behavior string `toml:"-"`
	Method   string `toml:"method"`
	// Share is the fraction of its circuits that a relay obstructs in each role.
	Share       scenario.Fraction `toml:"share"`
	FirstHeight uint64            `toml:"first_height"`
	// FalseHints makes steering relays claim that every other relay is down.
	FalseHints bool `toml:"false_hints"`
}

var interferences = map[string]optionValues{
	Obstruct: {"method": {MethodDrop, MethodCorrupt}, "share": nil, "first_height": nil},
	Steer:    {"method": {MethodDrop, MethodDelay, MethodHints}, "false_hints": nil},
}

// NewInterference validates the options of group. It returns the zero value unless the behavior is Obstruct or Steer.
func NewInterference(group scenario.Group) (Interference, error) {
	accepted, found := interferences[group.Behavior]
	if !found {
		return Interference{}, nil
	}
	decoded := Interference{Behavior: group.Behavior, Method: MethodDrop, Share: 1}
	if err := cmp.Or(accepted.checkOptions(group.Behavior, group.Options), group.Options.Decode(&decoded)); err != nil {
		return Interference{}, err
	}
	if !(decoded.Share > 0 && decoded.Share <= 1) {
		return Interference{}, fmt.Errorf("share %v out of range (0, 1]", decoded.Share)
	}
	decoded.FalseHints = decoded.FalseHints || decoded.Method == MethodHints
	return decoded, nil
}

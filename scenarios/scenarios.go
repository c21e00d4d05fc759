// Package scenarios embeds the built-in scenario files in the binary.
package scenarios

import "embed"

// Files holds NAME.toml for each built-in scenario.
//
//go:embed *.toml benchmarks/*.toml multi-machine/*.toml
var Files embed.FS

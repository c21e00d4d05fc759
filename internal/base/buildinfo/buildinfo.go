// Package buildinfo identifies the running program.
package buildinfo

import "runtime/debug"

// releaseVersion is set by scripts/release.sh with -ldflags -X.
var releaseVersion string

// GetVersion returns the release's version, or else the module version, which
// the Go toolchain derives from the tag or commit being built.
func GetVersion() string {
	if releaseVersion != "" {
		return releaseVersion
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}

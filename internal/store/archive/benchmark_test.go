package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

func BenchmarkListDirectory(b *testing.B) {
	const objectCount = 100_000
	directory := b.TempDir()
	a := New(Directory(directory), epoch.NewTracker(&roster.Network{}))
	for height := uint64(1); height <= objectCount; height++ {
		path := filepath.Join(directory, a.formatBlockKey(altda.BlockID{Height: height}))
		requireNoError(b, os.MkdirAll(filepath.Dir(path), 0o700))
		requireNoError(b, os.WriteFile(path, nil, 0o600))
	}
	for name, heights := range map[string][2]uint64{"AllHeights": {1, header.MaxHeight}, "OneHeight": {55_000, 55_000}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for _, err := range a.ListBlocks(b.Context(), heights[0], heights[1]) {
					requireNoError(b, err)
				}
			}
		})
	}
}

package rostertest

import (
	"embed"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

//go:embed testdata/version3
var version3Files embed.FS

// CopyVersion3Files returns a temporary directory with files that commit 680bb75 wrote: network.toml
// of version 3, the key files keys/producer, keys/storage-0 to keys/storage-5 and keys/relay-0 to
// keys/relay-5, the member file (*.pub) of the first node of each role, and certified-header.bin,
// the client.CertifiedHeader of height 1.
func CopyVersion3Files(t testing.TB) (directory string) {
	t.Helper()
	root := t.TempDir()
	if err := os.CopyFS(root, version3Files); err != nil {
		t.Fatal(err)
	}
	directory = filepath.Join(root, "testdata", "version3")
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return os.Chmod(path, 0o600)
	})
	if err != nil {
		t.Fatal(err)
	}
	return directory
}

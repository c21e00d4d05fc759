//go:build unix

package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestOutputToAFileDescriptorKeepsTheFileContent(t *testing.T) {
	for name, openFlag := range map[string]int{"Append": os.O_APPEND, "SharedOffset": 0} {
		directory := t.TempDir()
		file, err := os.OpenFile(filepath.Join(directory, "blocks"), os.O_WRONLY|os.O_CREATE|openFlag, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		descriptorPath, linkPath := fmt.Sprint("/dev/fd/", file.Fd()), filepath.Join(directory, "stdout")
		if err := os.Symlink(descriptorPath, linkPath); err != nil {
			t.Fatal(err)
		}
		for _, path := range []string{descriptorPath, linkPath} {
			_, _ = file.WriteString("<")
			if err := writeOutput(path, []byte("block"), io.Discard); err != nil {
				t.Errorf("%s: %v", name, err)
			}
			_, _ = file.WriteString(">")
		}
		if actual, err := os.ReadFile(file.Name()); string(actual) != "<block><block>" {
			t.Errorf("%s: file content is %q and error is %v, expected \"<block><block>\"", name, actual, err)
		}
	}
}

func TestPathsOfOneAbsentFileAreTheSameOutput(t *testing.T) {
	directory := t.TempDir()
	t.Chdir(directory)
	if err := os.Symlink(directory, "link"); err != nil {
		t.Fatal(err)
	}
	for paths, expected := range map[[2]string]bool{
		{"x", filepath.Join(directory, "x")}:   true,
		{"x", "link/x"}:                        true,
		{"x", "link/y"}:                        false,
		{"x", filepath.Join(t.TempDir(), "x")}: false,
		{"x", ""}:                              false,
		{"-", "link/-"}:                        false,
	} {
		if actual := isSameOutput(paths[0], paths[1], io.Discard); actual != expected {
			t.Errorf("isSameOutput(%q) is %t, expected %t", paths, actual, expected)
		}
	}
}

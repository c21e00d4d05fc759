package roster

import (
	"bytes"
	"io"
	"os"
	"regexp"
	"slices"
)

const (
	reprintedComment = "# Printed from an existing key by `dasnet network member`."
	// inspectedLength exceeds the length of a key file and of a member file.
	inspectedLength = 8 << 10
)

var secretLinePattern = regexp.MustCompile(`(?m)^\s*(identity|bls)_secret\s*=`)

// fileKinds pairs the description of each kind of TOML file with a line that the later kinds lack.
var fileKinds = []struct {
	description string
	linePattern *regexp.Regexp
}{
	{"network file", regexp.MustCompile(`(?m)^\s*id\s*=`)},
	{"private key file", secretLinePattern},
	{"proposal file", regexp.MustCompile(`(?m)^\s*kind\s*=\s*.proposal`)},
	{"signature file", regexp.MustCompile(`(?m)^\s*kind\s*=\s*.signature`)},
	{"public member file", regexp.MustCompile(`(?ms)^\s*role\s*=.*^\s*(identity|bls)_key\s*=`)},
}

// detectFileKind returns the description of the file at path, or "" if its kind is unknown.
func detectFileKind(path string) string {
	text := readTextPrefix(path)
	for _, kind := range fileKinds {
		if kind.linePattern.Match(text) {
			return kind.description
		}
	}
	return ""
}

// readTextPrefix returns the start of a regular file, or nil. It removes zero bytes, so that ASCII text is found in UTF-16 too.
func readTextPrefix(path string) []byte {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	data, _ := io.ReadAll(io.LimitReader(file, inspectedLength))
	return bytes.ReplaceAll(data, []byte{0}, nil)
}

// IsKeyFile reports whether path holds a private key, even one that LoadKey refuses.
func IsKeyFile(path string) bool { return secretLinePattern.Match(readTextPrefix(path)) }

// MarkReprinted adds a comment to a member file whose key may already belong to a running network.
func MarkReprinted(memberFile []byte) []byte {
	return slices.Concat(memberFile, []byte(reprintedComment+"\n"))
}

// ListReprintedMemberFiles returns the files of LoadMembers(paths) that have the comment of MarkReprinted.
func ListReprintedMemberFiles(paths []string) (reprintedPaths []string) {
	for _, path := range paths {
		filePaths, _ := listMemberFiles(path)
		for _, filePath := range filePaths {
			if bytes.Contains(readTextPrefix(filePath), []byte(reprintedComment)) {
				reprintedPaths = append(reprintedPaths, filePath)
			}
		}
	}
	return reprintedPaths
}

package release

import (
	"archive/zip"
	"bytes"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	repository = os.DirFS("../..")

	linkPattern    = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	codePattern    = regexp.MustCompile("(?s)```.*?```")
	headingPattern = regexp.MustCompile(`(?m)^#+ (.*)`)
	// punctuationPattern matches the characters that a heading's anchor omits.
	punctuationPattern = regexp.MustCompile(`[^\w -]`)
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readFile(t *testing.T, files fs.FS, name string) string {
	t.Helper()
	content, err := fs.ReadFile(files, name)
	requireNoError(t, err)
	return string(content)
}

func runCommand(t *testing.T, name string, arguments ...string) {
	t.Helper()
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", name, err, bytes.TrimSpace(output))
	}
}

// buildArchives returns the content of an archive of each format. A go command
// that does nothing replaces the cross-compilation, which would take minutes.
func buildArchives(t *testing.T) map[string]fs.FS {
	directory := t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(directory, "go"), []byte("#!/bin/sh\n"), 0o700))
	t.Setenv("PATH", directory+string(os.PathListSeparator)+os.Getenv("PATH"))
	t.Setenv("PLATFORMS", "linux/amd64 windows/amd64")
	t.Setenv("OUTPUT_DIRECTORY", directory)
	readFile(t, repository, "scripts/release.sh") // The test cache sees only the files that this process opens.
	runCommand(t, "../../scripts/release.sh", "v1")

	runCommand(t, "tar", "-C", directory, "-xzf", filepath.Join(directory, "dasnet_v1_linux_amd64.tar.gz"))
	zipFile, err := zip.OpenReader(filepath.Join(directory, "dasnet_v1_windows_amd64.zip"))
	requireNoError(t, err)
	t.Cleanup(func() { _ = zipFile.Close() })
	zipContent, err := fs.Sub(zipFile, "dasnet_v1_windows_amd64")
	requireNoError(t, err)
	return map[string]fs.FS{"tar": os.DirFS(filepath.Join(directory, "dasnet_v1_linux_amd64")), "zip": zipContent}
}

func hasAnchor(page, anchor string) bool {
	return slices.ContainsFunc(headingPattern.FindAllStringSubmatch(page, -1), func(heading []string) bool {
		return anchor == strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-")
	})
}

// checkLinks returns the number of relative links in the page at pagePath.
func checkLinks(t *testing.T, archive fs.FS, pagePath string) (linkCount int) {
	page := readFile(t, archive, pagePath)
	if page != readFile(t, repository, pagePath) {
		t.Errorf("%s differs from the repository's", pagePath)
	}
	for _, link := range linkPattern.FindAllStringSubmatch(codePattern.ReplaceAllString(page, ""), -1) {
		if strings.Contains(link[1], ":") {
			continue
		}
		linkCount++
		relativePath, anchor, _ := strings.Cut(link[1], "#")
		target := pagePath
		if relativePath != "" {
			target = path.Join(path.Dir(pagePath), relativePath)
		}
		if _, err := fs.Stat(archive, target); err != nil {
			t.Errorf("%s links to %s, which the archive lacks", pagePath, target)
		} else if anchor != "" && !hasAnchor(readFile(t, archive, target), anchor) {
			t.Errorf("%s links to heading #%s, which %s lacks", pagePath, anchor, target)
		}
	}
	return linkCount
}

func TestArchivesHoldTheChangelogAndEveryLinkTarget(t *testing.T) {
	for format, archive := range buildArchives(t) {
		t.Run(format, func(t *testing.T) {
			linkCount := 0
			requireNoError(t, fs.WalkDir(archive, ".", func(name string, _ fs.DirEntry, err error) error {
				if path.Ext(name) == ".md" {
					linkCount += checkLinks(t, archive, name)
				}
				return err
			}))
			if linkCount == 0 || !strings.Contains(readFile(t, archive, "README.md"), "](CHANGELOG.md)") {
				t.Errorf("found %d links, expected one from README.md to CHANGELOG.md", linkCount)
			}
			readFile(t, archive, "CHANGELOG.md")
		})
	}
}

package report

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
)

// countListPattern matches an indented JSON array of counts. It cannot match inside a string, which holds no line break.
var countListPattern = regexp.MustCompile(`\[\n[\d,\s]+\]`)

// Paths names the files that receive a report. An empty path selects none.
type Paths struct {
	JSON   string
	Phases string
}

// CheckDirectories returns an error if the directory of a file does not exist.
func (p Paths) CheckDirectories() error {
	for _, path := range []string{p.JSON, p.Phases} {
		if info, err := os.Stat(filepath.Dir(path)); err != nil || !info.IsDir() {
			return fmt.Errorf("the directory of report file %s does not exist", path)
		}
	}
	return nil
}

// WriteFiles writes the report as indented JSON, and its phase tables as Markdown.
func (r *Report) WriteFiles(paths Paths) (err error) {
	if paths.JSON != "" {
		err = r.writeJSON(paths.JSON)
	}
	if paths.Phases != "" {
		err = errors.Join(err, os.WriteFile(paths.Phases, []byte(r.FormatPhases()), 0o644))
	}
	if err != nil {
		return fmt.Errorf("write report: %w", err)
	}
	return nil
}

func (r *Report) writeJSON(path string) error {
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	data = countListPattern.ReplaceAllFunc(data, func(list []byte) []byte { return bytes.Join(bytes.Fields(list), nil) })
	return os.WriteFile(path, append(data, '\n'), 0o644)
}

// Package scenarios embeds the built-in scenario files in the binary.
package scenarios

import (
	"cmp"
	"embed"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/baltra/dasnet/internal/devnet/scenario"
)

const extension = ".toml"

//go:embed *.toml
var files embed.FS

// ListNames returns the names of the built-in scenarios in file name order.
func ListNames() []string {
	names, _ := fs.Glob(files, "*"+extension) // Glob fails only on a malformed pattern.
	for index, name := range names {
		names[index] = strings.TrimSuffix(name, extension)
	}
	return names
}

// WriteList prints the name and the description of each built-in scenario.
func WriteList(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, name := range ListNames() {
		loaded, err := Load(name)
		if err != nil {
			return err
		}
		fmt.Fprintf(table, "%s\t%s\n", name, loaded.Description)
	}
	return table.Flush()
}

// WriteSource prints the file of the built-in scenario called name.
func WriteSource(output io.Writer, name string) error {
	content, err := files.ReadFile(name + extension)
	if err == nil {
		_, err = output.Write(content)
	}
	return err
}

// Load parses the built-in scenario named nameOrPath or, if there is none, the file at that path.
func Load(nameOrPath string) (*scenario.Scenario, error) {
	content, err := files.ReadFile(nameOrPath + extension)
	if err != nil {
		content, err = os.ReadFile(nameOrPath)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("scenario %q is neither a file nor one of: %s", nameOrPath, strings.Join(ListNames(), ", "))
	}
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	parsed, err := parseWithBase(content)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", nameOrPath, err)
	}
	parsed.Name = cmp.Or(parsed.Name, strings.TrimSuffix(filepath.Base(nameOrPath), extension))
	return parsed, nil
}

// parseWithBase parses content on top of the built-in scenario that it extends, if any.
func parseWithBase(content []byte) (*scenario.Scenario, error) {
	parsed, err := scenario.Parse(content)
	if err != nil || parsed.Extends == "" {
		return parsed, err
	}
	if !slices.Contains(ListNames(), parsed.Extends) {
		return nil, fmt.Errorf("extends %q, expected one of: %s", parsed.Extends, strings.Join(ListNames(), ", "))
	}
	base, err := Load(parsed.Extends)
	if err != nil {
		return nil, err
	}
	return base.Extend(content)
}

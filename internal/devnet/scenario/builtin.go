package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/baltra/dasnet/scenarios"
)

const extension = ".toml"

// ListBuiltInNames returns the names of the built-in scenarios in file name order.
func ListBuiltInNames() []string {
	names, _ := fs.Glob(scenarios.Files, "*"+extension) // Glob fails only on a malformed pattern.
	for index, name := range names {
		names[index] = strings.TrimSuffix(name, extension)
	}
	return names
}

// WriteBuiltInList prints the name and the description of each built-in scenario.
func WriteBuiltInList(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, name := range ListBuiltInNames() {
		loaded, err := Load(name)
		if err != nil {
			return err
		}
		fmt.Fprintf(table, "%s\t%s\n", name, loaded.Description)
	}
	return table.Flush()
}

// WriteBuiltInSource prints the file of the built-in scenario called name.
func WriteBuiltInSource(output io.Writer, name string) error {
	content, err := scenarios.Files.ReadFile(name + extension)
	if err == nil {
		_, err = output.Write(content)
	}
	return err
}

// Load parses the built-in scenario named nameOrPath or, if there is none, the file at that path.
func Load(nameOrPath string) (*Scenario, error) {
	content, err := scenarios.Files.ReadFile(nameOrPath + extension)
	if err != nil {
		content, err = os.ReadFile(nameOrPath)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("scenario %q is neither a file nor one of: %s",
			nameOrPath, strings.Join(ListBuiltInNames(), ", "))
	}
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	parsed, err := ParseWithBase(content)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", nameOrPath, err)
	}
	parsed.Name = cmp.Or(parsed.Name, GetBaseName(nameOrPath))
	return parsed, nil
}

// GetBaseName returns an argument of Load without its directory and extension.
func GetBaseName(nameOrPath string) string {
	return strings.TrimSuffix(filepath.Base(nameOrPath), extension)
}

// ParseWithBase parses content on top of the built-in scenario that it extends, if any.
func ParseWithBase(content []byte) (*Scenario, error) {
	parsed, err := Parse(content)
	if err != nil || parsed.Extends == "" {
		return parsed, err
	}
	if !slices.Contains(ListBuiltInNames(), parsed.Extends) {
		return nil, fmt.Errorf("extends %q, expected one of: %s",
			parsed.Extends, strings.Join(ListBuiltInNames(), ", "))
	}
	base, err := Load(parsed.Extends)
	if err != nil {
		return nil, err
	}
	return base.Extend(content)
}

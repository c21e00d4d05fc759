package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/baltra/dasnet/scenarios"
)

const extension = ".toml"

// The directories of built-in scenarios whose limits need a particular machine, or several.
const (
	directoryBenchmarks   = "benchmarks"
	directoryMultiMachine = "multi-machine"
)

// ListBuiltInNames returns the names of the built-in scenarios that pass on any idle machine, in file name order.
func ListBuiltInNames() []string { return listNames(".") }

// ListAllNames returns ListBuiltInNames, and then the benchmarks and the scenarios for several machines with their directories.
func ListAllNames() []string {
	return slices.Concat(ListBuiltInNames(), listNames(directoryBenchmarks), listNames(directoryMultiMachine))
}

func listNames(directory string) []string {
	names, _ := fs.Glob(scenarios.Files, path.Join(directory, "*"+extension)) // Glob fails only on a malformed pattern.
	for index, name := range names {
		names[index] = strings.TrimSuffix(name, extension)
	}
	return names
}

// readBuiltIn accepts an element of ListAllNames, and a benchmark's name without its directory.
func readBuiltIn(name string) ([]byte, error) {
	content, err := scenarios.Files.ReadFile(name + extension)
	if err != nil {
		return scenarios.Files.ReadFile(directoryBenchmarks + "/" + name + extension)
	}
	return content, nil
}

// WriteBuiltInList prints the name and the description of each built-in scenario.
func WriteBuiltInList(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, name := range ListAllNames() {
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
	content, err := readBuiltIn(name)
	if err != nil {
		return fmt.Errorf("scenario %q is not one of: %s", name, strings.Join(ListAllNames(), ", "))
	}
	_, err = output.Write(content)
	return err
}

// Load parses the built-in scenario named nameOrPath or, if there is none, the file at that path.
func Load(nameOrPath string) (*Scenario, error) {
	content, err := readBuiltIn(nameOrPath)
	if err != nil {
		content, err = os.ReadFile(nameOrPath)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("scenario %q is neither a file nor one of: %s",
			nameOrPath, strings.Join(ListAllNames(), ", "))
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
	if _, err := readBuiltIn(parsed.Extends); err != nil {
		return nil, fmt.Errorf("extends %q, expected one of: %s",
			parsed.Extends, strings.Join(ListAllNames(), ", "))
	}
	base, err := Load(parsed.Extends)
	if err != nil {
		return nil, err
	}
	return base.Extend(content)
}

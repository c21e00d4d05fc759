// Package tomlfile decodes the TOML files that people edit (network, key and
// scenario files) and defines their text forms of sizes and durations.
package tomlfile

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Decode parses data into target, a pointer to a struct. Fields absent from data
// keep their values. A key that target does not declare is an error that names
// the key and its line. data is UTF-8, or UTF-8 or UTF-16 with a byte order
// mark, with LF or CRLF line endings.
func Decode(data []byte, target any) error {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return fmt.Errorf("convert text to UTF-8: %w", err)
	}
	// The parser accepts CRLF, but would keep the CR inside multi-line strings.
	text = bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n"))
	return describeError(toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(target))
}

func describeError(err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		descriptions := make([]string, len(unknown.Errors))
		for i := range unknown.Errors {
			line, _ := unknown.Errors[i].Position()
			descriptions[i] = fmt.Sprintf("line %d: unknown key %q", line, strings.Join(unknown.Errors[i].Key(), "."))
		}
		return errors.New(strings.Join(descriptions, "; "))
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := invalid.Position()
		if key := invalid.Key(); len(key) > 0 {
			return fmt.Errorf("line %d: key %q: %w", line, strings.Join(key, "."), err)
		}
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}

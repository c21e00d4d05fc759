// Package tomlfile decodes the TOML files that people edit (network, key and
// scenario files) and defines their text forms of sizes and durations.
package tomlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Decode parses data into target, a pointer to a struct. Fields absent from data
// keep their values. A key that target does not declare is an error that names
// the key and its line, as is one with an uppercase letter. data may have any form that DecodeText accepts.
func Decode(data []byte, target any) error {
	text, err := DecodeText(data)
	if err != nil {
		return err
	}
	decoder := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().EnableUnmarshalerInterface()
	if err := decoder.Decode(target); err != nil {
		return describeError(err, text)
	}
	return requireLowercaseKeys(text)
}

// DecodeText returns a text file as UTF-8 with LF line endings. data is UTF-8,
// or UTF-8 or UTF-16 with a byte order mark, with LF or CRLF line endings.
func DecodeText(data []byte) ([]byte, error) {
	text, err := io.ReadAll(NewTextReader(bytes.NewReader(data)))
	if err != nil {
		return nil, fmt.Errorf("convert text to UTF-8: %w", err)
	}
	return bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), nil
}

// NewTextReader converts input to UTF-8 without a byte order mark. input has one of the encodings that DecodeText accepts.
func NewTextReader(input io.Reader) io.Reader {
	return transform.NewReader(input, unicode.BOMOverride(transform.Nop))
}

// fieldPattern matches the Go field in the decoder's message for a value of the wrong type.
var fieldPattern = regexp.MustCompile(`into struct field .+ of type`)

func describeError(err error, text []byte) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		descriptions := make([]string, len(unknown.Errors))
		for i := range unknown.Errors {
			line, _ := unknown.Errors[i].Position()
			descriptions[i] = fmt.Sprintf("line %d: unknown key %q", line, strings.Join(unknown.Errors[i].Key(), "."))
		}
		return errors.New(strings.Join(descriptions, "; "))
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := invalid.Position()
		message := correctCharacter(err.Error(), bytes.Split(text, []byte("\n"))[line-1][column-1:])
		message = fieldPattern.ReplaceAllString(message, "as a value of type")
		if key := invalid.Key(); len(key) > 0 {
			return fmt.Errorf("line %d: key %q: %s", line, strings.Join(key, "."), message)
		}
		return fmt.Errorf("line %d: %s", line, message)
	}
	return err
}

// correctCharacter makes message name the non-ASCII character at the start of remainder. The
// parser names only its first byte, as if that were a character, or no character at all.
func correctCharacter(message string, remainder []byte) string {
	remainder = bytes.TrimPrefix(remainder, []byte(`\`))
	if len(remainder) == 0 || remainder[0] < utf8.RuneSelf {
		return message
	}
	character, size := utf8.DecodeRune(remainder)
	name := fmt.Sprintf("%#U", character)
	switch {
	case size == 1:
		name = fmt.Sprintf("byte %#x (save the file as UTF-8)", remainder[0])
	case strings.TrimSpace(string(character)) == "":
		name += " (replace it with an ordinary space)"
	}
	if firstByteName := fmt.Sprintf("%#U", remainder[0]); strings.Contains(message, firstByteName) {
		return strings.Replace(message, firstByteName, name, 1)
	}
	return message + ": found " + name
}

package tomlfile_test

import (
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/base/tomlfile"
)

func TestKeyInAnotherCaseIsUnknown(t *testing.T) {
	for text, expected := range map[string]string{
		"name = 'A'\nName = 'b'":              `line 2: unknown key "Name"`,
		"[[Storage]]\n[[storage]]":            `line 1: unknown key "Storage"`,
		"storage = [\n{},\n{ 'NAME' = 'a' }]": `line 3: unknown key "NAME"`,
	} {
		var target struct {
			Name    string `toml:"name"`
			Storage []struct {
				Name string `toml:"name"`
			} `toml:"storage"`
		}
		if err := tomlfile.Decode([]byte(text), &target); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Decode(%q) = %v, expected an error containing %s", text, err, expected)
		}
	}
}

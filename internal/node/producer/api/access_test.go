package api

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestInvalidTenantsFileNamesTheCauseAndNoToken(t *testing.T) {
	const valid = "[[tenant]]\nname = 'a'\ntokens = ['secret']\nnamespaces = ['a']\n"
	path := filepath.Join(t.TempDir(), "tenants.toml")
	for content, expected := range map[string]string{
		valid + valid: "same name",
		valid + strings.ReplaceAll(valid, "'a'", "'b'"):             "token 1 is already",
		valid + strings.Replace(valid, "'a'", "'b'", 1):             `namespace "a" already belongs to tenant "a"`,
		strings.Replace(valid, "secret", "operator", 1):             "token 1 is already",
		strings.Replace(valid, "secret", "secret words", 1):         "without spaces",
		strings.Replace(valid, "['secret']", "['secret', '']", 1):   "token 2 must",
		strings.Replace(valid, "['secret']", "'secret'", 1):         "line 3",
		strings.Replace(valid, "['a']", "[]", 1):                    "namespaces must not be empty",
		strings.Replace(valid, "['a']", "['A']", 1):                 `namespace "A"`,
		strings.Replace(valid, "name = 'a'\n", "", 1):               "name must",
		valid + "bytes_per_second = 0":                              "must be positive",
		valid + "burst_size = '1MiB'":                               "needs bytes_per_second",
		valid + "bytes_per_second = '1MiB'\nburst_size = 'several'": "several",
		valid + "quota = 1":                                         `unknown key "tenant.quota"`,
		"version = 2\n" + valid:                                     "version is 2",
	} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadAccess(AccessConfig{Token: "operator", TenantsFile: path}); err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "secret") {
			t.Errorf("file %q: error is %v, expected it to contain %q and no token", content, err, expected)
		}
	}
}

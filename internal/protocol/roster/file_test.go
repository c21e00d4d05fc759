package roster

import (
	"fmt"
	"strings"
	"testing"
)

func FuzzNoFileIsBothKeyAndMember(f *testing.F) {
	for _, fields := range []string{
		"role = 'storage'\nidentity_secret = '%[1]s'\nbls_secret = '%[1]s'\nschnorr_secret = '%[1]s'",
		"role = 'relay'\nidentity_secret = '%[1]s'\nonion_secret = '%[1]s'\nlink_secret = '%[1]s'",
		"role = 'producer'\naddress = 'localhost:1'\nidentity_key = '%s'",
	} {
		f.Add(fmt.Appendf([]byte("version = 2\n"), fields, strings.Repeat("01", 32)))
		f.Add(fmt.Appendf([]byte("version = 3\n"), fields, strings.Repeat("01", 32)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_, keyErr := parseKey(data)
		if _, memberErr := parseMember(data); keyErr == nil && memberErr == nil {
			t.Error("a private key file was accepted as a public member file")
		}
	})
}

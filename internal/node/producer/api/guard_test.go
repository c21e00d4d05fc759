package api

import (
	"os"
	"path/filepath"
	"testing"
)

func TestPublicAddressRequiresToken(t *testing.T) {
	for address, isLoopback := range map[string]bool{"127.0.0.1:1": true, "[::1]:1": true, "0.0.0.0:1": false, "[::]:1": false, "192.0.2.1:1": false} {
		if err := CheckListenAddress(address, false); (err == nil) != isLoopback || CheckListenAddress(address, true) != nil {
			t.Errorf("address %s without a token: error is %v, isLoopback is %t", address, err, isLoopback)
		}
	}
}

func TestLoadToken(t *testing.T) {
	t.Setenv(TokenVariable, "from-environment")
	if token, err := LoadToken(""); token != "from-environment" {
		t.Errorf("token is %q and error is %v", token, err)
	}
	path := filepath.Join(t.TempDir(), "token")
	for content, expected := range map[string]string{
		"\xff\xfek\x00\r\x00\n\x00": "k", // UTF-16, as PowerShell writes it
		"secret\n":                  "secret", "\ufeffsecret\r\n": "secret", "\n": "", "two words": "",
	} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if token, err := LoadToken(path); token != expected || (err == nil) == (expected == "") {
			t.Errorf("file %q: token is %q and error is %v, expected %q", content, token, err, expected)
		}
	}
}

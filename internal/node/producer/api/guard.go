package api

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"strings"

	"github.com/baltra/dasnet/internal/base/tomlfile"
)

// TokenVariable is the environment variable that may hold the bearer token.
const TokenVariable = "DASNET_TOKEN"

// LoadToken returns the bearer token in the file at path, or in TokenVariable
// if path is empty. The result is empty if neither is set.
func LoadToken(path string) (string, error) {
	source, token := TokenVariable, os.Getenv(TokenVariable)
	if path != "" {
		content, err := os.ReadFile(path)
		if err == nil {
			content, err = tomlfile.DecodeText(content)
		}
		if err != nil {
			return "", fmt.Errorf("read token file: %w", err)
		}
		source, token = "token file "+path, string(content)
	}
	token = strings.TrimSpace(token)
	if path != "" && token == "" || !isPrintable(token) {
		return "", fmt.Errorf("%s must hold one token of printable ASCII characters without spaces", source)
	}
	return token, nil
}

// CheckListenAddress refuses an HTTP address other than loopback unless a token is required.
func CheckListenAddress(address string, isTokenRequired bool) error {
	if !isTokenRequired && !isLoopbackHost(address) {
		return fmt.Errorf("HTTP address %q is not a loopback address, so a bearer token is required: use --token-file, --tenants-file or %s", address, TokenVariable)
	}
	return nil
}

// isLoopbackHost takes a host with an optional port. It resolves no names,
// since an attacker's name can resolve to a loopback address.
func isLoopbackHost(hostPort string) bool {
	host := (&url.URL{Host: hostPort}).Hostname()
	address, err := netip.ParseAddr(host)
	return err == nil && address.IsLoopback() || strings.EqualFold(host, "localhost")
}

// authorizeRequest refuses requests from other sites' pages, and requests without a known token. If no token is
// required, it requires a loopback Host header instead, which defeats DNS rebinding. The result is nil for the operator.
func (a *Access) authorizeRequest(request *http.Request) (*tenant, error) {
	switch {
	case isCrossOrigin(request):
		return nil, fmt.Errorf("%w: cross-origin browser requests are not accepted", errForbidden)
	case !a.IsTokenRequired() && !isLoopbackHost(request.Host):
		return nil, fmt.Errorf("%w: host %.100q is not a loopback address and no token is configured", errForbidden, request.Host)
	case !a.IsTokenRequired():
		return nil, nil
	}
	caller, found := a.table.Load().callers[hashToken(getToken(request))]
	if !found {
		return nil, errUnauthorized
	}
	return caller, nil
}

// isCrossOrigin also covers GET requests, which http.CrossOriginProtection exempts.
func isCrossOrigin(request *http.Request) bool {
	if site := request.Header.Get("Sec-Fetch-Site"); site != "" && site != "same-origin" && site != "none" {
		return true
	}
	origin := request.Header.Get("Origin")
	return origin != "" && origin != "http://"+request.Host && origin != "https://"+request.Host
}

// getToken also accepts the token as a Basic password, because the OP Stack's
// client can send credentials only as part of its URL.
func getToken(request *http.Request) string {
	if scheme, value, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return value
	}
	_, password, _ := request.BasicAuth()
	return password
}

// tokenHash is what tokens are looked up by, so the duration of a lookup reveals nothing about them.
type tokenHash [sha256.Size]byte

func hashToken(token string) tokenHash { return sha256.Sum256([]byte(token)) }

func isPrintable(token string) bool {
	return !strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' })
}

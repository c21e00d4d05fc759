package api

import (
	"crypto/sha256"
	"crypto/subtle"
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
	if path != "" && token == "" || strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return "", fmt.Errorf("%s must hold one token of printable ASCII characters without spaces", source)
	}
	return token, nil
}

// CheckListenAddress refuses an HTTP address other than loopback without a token.
func CheckListenAddress(address, token string) error {
	if token == "" && !isLoopbackHost(address) {
		return fmt.Errorf("HTTP address %q is not a loopback address, so a bearer token is required: use --token-file or %s", address, TokenVariable)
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

// authorizeRequest refuses requests from other sites' pages, and requests
// without the token. If no token is configured, it requires a loopback Host
// header instead, which defeats DNS rebinding.
func authorizeRequest(request *http.Request, token string) error {
	switch {
	case isCrossOrigin(request):
		return fmt.Errorf("%w: cross-origin browser requests are not accepted", errForbidden)
	case token == "" && !isLoopbackHost(request.Host):
		return fmt.Errorf("%w: host %.100q is not a loopback address and no token is configured", errForbidden, request.Host)
	case token != "" && !hasToken(request, token):
		return errUnauthorized
	}
	return nil
}

// isCrossOrigin also covers GET requests, which http.CrossOriginProtection exempts.
func isCrossOrigin(request *http.Request) bool {
	if site := request.Header.Get("Sec-Fetch-Site"); site != "" && site != "same-origin" && site != "none" {
		return true
	}
	origin := request.Header.Get("Origin")
	return origin != "" && origin != "http://"+request.Host && origin != "https://"+request.Host
}

// hasToken also accepts the token as a Basic password, because the OP Stack's
// client can send credentials only as part of its URL.
func hasToken(request *http.Request, token string) bool {
	_, presented, _ := request.BasicAuth()
	if scheme, value, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		presented = value
	}
	actual, expected := sha256.Sum256([]byte(presented)), sha256.Sum256([]byte(token))
	return subtle.ConstantTimeCompare(actual[:], expected[:]) == 1
}

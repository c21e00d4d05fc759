//go:build !js

package lightlink

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/net/http/httpproxy"
)

// proxySelector returns the proxy for an http or https URL, or nil for a direct connection.
type proxySelector func(target *url.URL) (*url.URL, error)

func selectNoProxy(*url.URL) (*url.URL, error) { return nil, nil }

// readProxyEnvironment replaces http.ProxyFromEnvironment, which connects directly if a variable is
// invalid or belongs to the other scheme, and so reveals the address that the proxy should hide.
func readProxyEnvironment() (proxySelector, error) {
	httpProxy, httpErr := readProxyVariable("HTTP_PROXY")
	httpsProxy, httpsErr := readProxyVariable("HTTPS_PROXY")
	allProxy, allErr := readProxyVariable("ALL_PROXY")
	if err := cmp.Or(httpErr, httpsErr, allErr); err != nil {
		return nil, err
	}
	config := httpproxy.FromEnvironment()
	config.HTTPProxy = cmp.Or(httpProxy, allProxy, httpsProxy)
	config.HTTPSProxy = cmp.Or(httpsProxy, allProxy, httpProxy)
	return config.ProxyFunc(), nil
}

// readProxyVariable returns the URL in the variable name or in its lowercase form, or "" if both are empty.
func readProxyVariable(name string) (string, error) {
	if os.Getenv(name) == "" {
		name = strings.ToLower(name)
	}
	value := os.Getenv(name)
	if value == "" {
		return "", nil
	}
	if !strings.Contains(value, "://") {
		value = "http://" + value
	}
	if err := validateProxyURL(value); err != nil {
		return "", fmt.Errorf("invalid proxy URL in the environment variable %s: %w", name, err)
	}
	return value, nil
}

// validateProxyURL never quotes text, which may contain a password.
func validateProxyURL(text string) error {
	parsed, err := url.Parse(text)
	switch {
	case strings.ContainsFunc(text, unicode.IsSpace):
		return errors.New("it contains a space or a line break")
	case err != nil || parsed.Hostname() == "" || parsed.RequestURI() != "/" || parsed.Fragment != "":
		return errors.New("expected [SCHEME://][USER:PASSWORD@]HOST[:PORT], with USER and PASSWORD percent-encoded")
	case !slices.Contains([]string{"http", "https", "socks5", "socks5h"}, parsed.Scheme):
		return errors.New("expected the scheme http, https, socks5 or socks5h")
	}
	if _, err := strconv.ParseUint(cmp.Or(parsed.Port(), "0"), 10, 16); err != nil {
		return errors.New("its port exceeds 65535")
	}
	return nil
}

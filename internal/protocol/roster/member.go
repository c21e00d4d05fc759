package roster

import (
	"bytes"
	"cmp"
	"crypto/ecdh"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/baltra/dasnet/internal/crypto/bls"
)

// Member is the public description of one server.
type Member struct {
	Role        Role
	Address     string            // advertised host:port of server links
	LightURL    string            // relays only: ws:// or wss:// URL for light nodes
	IdentityKey ed25519.PublicKey // authenticates server links; the producer's also signs headers
	OnionKey    *ecdh.PublicKey   // relays only: X25519, encrypts circuit layers
	LinkKey     [32]byte          // relays only: X25519, authenticates light node links
	BLSKey      *bls.PublicKey    // storage nodes and relays: verifies votes; nil for a relay of file version 3
	NonVoting   bool              // relays only: BLSKey is a placeholder
}

var (
	hostNamePattern = regexp.MustCompile(`^([a-z0-9_-]+\.)*[a-z0-9_-]*[a-z_][a-z0-9_-]*$`)
	defaultPorts    = map[string]string{"ws": "80", "wss": "443"}
)

// uniqueField is a key or normalized address that may occur once in a network.
type uniqueField struct{ name, value string }

// Validate checks everything that does not depend on other members, except the
// BLS proof of possession.
func (m Member) Validate() error {
	_, err := m.listUniqueFields()
	return cmp.Or(err, m.requireRelayKey())
}

// listUniqueFields validates m and returns its keys and addresses.
func (m Member) listUniqueFields() ([]uniqueField, error) {
	if err := m.validateRoleFields(); err != nil {
		return nil, err
	}
	address, err := normalizeAddress(m.Address)
	if err != nil {
		return nil, fmt.Errorf("invalid address %q: %w", m.Address, err)
	}
	fields := []uniqueField{{"identity_key", string(m.IdentityKey)}, {"address", address}}
	if m.BLSKey != nil {
		fields = append(fields, uniqueField{"bls_key", string(m.BLSKey.Bytes())})
	}
	if m.Role == RoleRelay {
		endpoint, err := normalizeLightURL(m.LightURL)
		if err != nil {
			return nil, fmt.Errorf("invalid light_url %q: %w", m.LightURL, err)
		}
		fields = append(fields, uniqueField{"light_url", endpoint},
			uniqueField{"onion_key", string(m.OnionKey.Bytes())}, uniqueField{"link_key", string(m.LinkKey[:])})
	}
	return fields, nil
}

func (m Member) validateRoleFields() error {
	return cmp.Or(
		checkLength("identity_key", m.IdentityKey, ed25519.PublicKeySize),
		m.checkBLSKeyPresence(),
		m.checkNonVotingRole(),
		checkPresence("light_url", m.LightURL != "", m.Role, RoleRelay),
		checkPresence("onion_key", m.OnionKey != nil, m.Role, RoleRelay),
		checkPresence("link_key", m.LinkKey != [32]byte{}, m.Role, RoleRelay))
}

// checkBLSKeyPresence leaves a relay's key to requireRelayKey, because only the current file version has it.
func (m Member) checkBLSKeyPresence() error {
	if m.Role == RoleRelay {
		return nil
	}
	return checkPresence("bls_key", m.BLSKey != nil, m.Role, RoleStorage)
}

func (m Member) checkNonVotingRole() error {
	if !m.NonVoting {
		return nil
	}
	return checkPresence("non_voting", true, m.Role, RoleRelay)
}

// HasDerivedPlaceholder reports whether m is non-voting with a BLS key that is a hash of its identity key.
// For any other placeholder, its creator may know the secret.
func (m Member) HasDerivedPlaceholder() bool {
	return m.NonVoting && m.BLSKey != nil && bytes.Equal(m.BLSKey.Bytes(), bls.DerivePlaceholderKey(m.IdentityKey).Bytes())
}

func (m Member) lacksBLSKey() bool { return m.BLSKey == nil }

func (m Member) requireRelayKey() error {
	if m.Role == RoleRelay && m.lacksBLSKey() {
		return errors.New("bls_key is required for role relay; regenerate the member file with " +
			regenerateMemberCommand)
	}
	return nil
}

func checkLength(name string, value []byte, expected int) error {
	if len(value) != expected {
		return fmt.Errorf("%s has %d bytes, expected %d", name, len(value), expected)
	}
	return nil
}

// checkPresence requires the field called name to be present exactly when role is one of ownerRoles.
func checkPresence(name string, present bool, role Role, ownerRoles ...Role) error {
	isOwner := slices.Contains(ownerRoles, role)
	switch {
	case present && !isOwner:
		return fmt.Errorf("%s is not allowed for role %s", name, role)
	case !present && isOwner:
		return fmt.Errorf("%s is required for role %s", name, role)
	}
	return nil
}

// normalizeAddress returns one spelling for equivalent host:port strings. It
// does not resolve names.
func normalizeAddress(address string) (string, error) {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return "", errors.New("expected host:port")
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 {
		return "", fmt.Errorf("port %q out of range [1, 65535]", portText)
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		if ip = ip.Unmap(); ip.IsUnspecified() {
			return "", fmt.Errorf("%s is a listen address, expected one that peers can dial", host)
		}
		return netip.AddrPortFrom(ip, uint16(port)).String(), nil
	}
	name := strings.TrimSuffix(strings.ToLower(host), ".")
	if len(name) > 253 || !hostNamePattern.MatchString(name) {
		return "", fmt.Errorf("host %q is neither an IP address nor a DNS name", host)
	}
	return fmt.Sprintf("%s:%d", name, port), nil
}

// normalizeLightURL returns host:port followed by the path, so relays behind one
// reverse proxy may differ by path alone.
func normalizeLightURL(lightURL string) (string, error) {
	parsed, err := url.Parse(lightURL)
	if err != nil || defaultPorts[parsed.Scheme] == "" || parsed.User != nil || parsed.RawQuery != "" || parsed.Fragment != "" {
		return "", errors.New("expected ws://host[:port][/path] or wss://host[:port][/path]")
	}
	address, err := normalizeAddress(net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), defaultPorts[parsed.Scheme])))
	return address + strings.TrimSuffix(parsed.Path, "/"), err
}

// GetNormalizedAddress returns the same string for all spellings of the Address of a valid m.
func (m Member) GetNormalizedAddress() string {
	address, _ := normalizeAddress(m.Address)
	return address
}

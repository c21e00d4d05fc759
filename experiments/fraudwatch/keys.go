//go:build linux

package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// generateNetwork returns the smallest valid network and the key of relay 0, the only member that runs.
func generateNetwork(baseURL string) (*roster.Network, *roster.PrivateKey, error) {
	roles := slices.Concat(
		slices.Repeat([]roster.Role{roster.RoleRelay}, roster.MinRelayCount),
		slices.Repeat([]roster.Role{roster.RoleStorage}, roster.MinStorageCount),
		[]roster.Role{roster.RoleProducer},
	)
	var keys []*roster.PrivateKey
	var members []roster.Member
	for index, role := range roles {
		key, err := roster.GenerateKey(role)
		if err != nil {
			return nil, nil, err
		}
		lightURL := ""
		if role == roster.RoleRelay {
			lightURL = fmt.Sprintf("%s/%d", baseURL, index)
		}
		keys = append(keys, key)
		members = append(members, key.NewMember(fmt.Sprintf("127.0.0.1:%d", index+1), lightURL))
	}
	network, err := roster.NewNetwork(roster.Parameters{Name: "fraudwatch"}, members)
	return network, keys[0], err
}

// generateCertificate returns a self-signed P-256 certificate, the cheapest kind that browsers accept.
func generateCertificate() (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	template := &x509.Certificate{IPAddresses: []net.IP{{127, 0, 0, 1}}, NotAfter: time.Now().AddDate(1, 0, 0)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, err
}

package plan

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/baltra/dasnet/internal/crypto/bls"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// Any AdministratorThreshold of a devnet's AdministratorCount administrators approve a change of its members.
const AdministratorCount, AdministratorThreshold = 3, 2

// GetAdministratorKeyPath returns the path of an administrator's private key.
func (plan *Plan) GetAdministratorKeyPath(index int) string {
	return filepath.Join(plan.GetKeyDirectory(), fmt.Sprintf("administrator-%d.key", index))
}

func (plan *Plan) loadOrCreateAdministrators() (roster.Administrators, error) {
	var keys []*bls.PublicKey
	for index := range AdministratorCount {
		key, err := roster.LoadAdministratorKey(plan.GetAdministratorKeyPath(index))
		if errors.Is(err, fs.ErrNotExist) {
			key = bls.GenerateKey()
			err = roster.SaveAdministratorKey(plan.GetAdministratorKeyPath(index), key)
		}
		if err != nil {
			return roster.Administrators{}, err
		}
		keys = append(keys, key.DerivePublicKey())
	}
	return roster.NewAdministrators(keys, AdministratorThreshold)
}

// GetAddresses returns where other hosts reach server. lightURL is empty unless it is a relay.
func (host Host) GetAddresses(server Server) (address, lightURL string) {
	if server.Role == scenario.RoleRelay {
		lightURL = "ws://" + JoinAddress(host.Address, server.LightPort)
	}
	return JoinAddress(host.Address, server.MeshPort), lightURL
}

// LoadMembers returns the roster of an epoch of the timeline, from the key files.
func (plan *Plan) LoadMembers(epochNumber uint32) ([]roster.Member, error) {
	nodes, positions := plan.Timeline.GetMembers(epochNumber).ListNodes(), map[scenario.Node]int{}
	for position, node := range nodes {
		positions[node] = position
	}
	members := make([]roster.Member, len(nodes))
	for _, host := range plan.Hosts {
		for _, server := range host.Servers {
			if position, isMember := positions[server.Node]; isMember {
				key, err := roster.LoadKey(plan.GetKeyPath(server.Node))
				if err != nil {
					return nil, err
				}
				members[position] = key.NewMember(host.GetAddresses(server))
			}
		}
	}
	return members, nil
}

// FindServer returns the server of any epoch that has identityKey.
func (plan *Plan) FindServer(identityKey ed25519.PublicKey) (scenario.Node, error) {
	for _, host := range plan.Hosts {
		for _, server := range host.Servers {
			if bytes.Equal(server.IdentityKey, identityKey) {
				return server.Node, nil
			}
		}
	}
	return scenario.Node{}, fmt.Errorf("plan %s has no server with identity key %x", plan.Directory, identityKey)
}

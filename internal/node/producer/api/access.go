package api

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/baltra/dasnet/internal/base/tomlfile"
	"github.com/baltra/dasnet/internal/protocol/blob"
)

// defaultBurstSeconds of a tenant's rate are its default burst.
const defaultBurstSeconds = 10

// AccessConfig says where the tokens are. The zero value requires none.
type AccessConfig struct {
	// Token is the operator's, which may use every route and namespace. TokenFile, if set, replaces it.
	Token, TokenFile string
	// TenantsFile lists the tokens that may only read, and submit blobs to their own namespaces.
	TenantsFile string
}

// Access decides who may use the API. It is safe for concurrent use, but calls of Reload must not overlap.
type Access struct {
	config AccessConfig
	table  atomic.Pointer[accessTable]
}

// accessTable is immutable.
type accessTable struct {
	// callers has nil for the operator.
	callers     map[tokenHash]*tenant
	byName      map[string]*tenant
	byNamespace map[string]*tenant
}

// tenant is a table of the tenants file.
type tenant struct {
	Name       string   `toml:"name"`
	Tokens     []string `toml:"tokens"`
	Namespaces []string `toml:"namespaces"`
	// BytesPerSecond is nil without a quota.
	BytesPerSecond *tomlfile.Size `toml:"bytes_per_second"`
	BurstSize      *tomlfile.Size `toml:"burst_size"`

	// usage outlasts a reload.
	usage *quotaUsage
}

// LoadAccess reads the files of config.
func LoadAccess(config AccessConfig) (*Access, error) {
	a := &Access{config: config}
	a.table.Store(&accessTable{})
	return a, a.Reload()
}

// IsTokenRequired does not change with a reload, so an empty file admits nobody.
func (a *Access) IsTokenRequired() bool { return a.config != AccessConfig{} }

// Reload reads the files again. After an error the previous tokens stay valid.
func (a *Access) Reload() (err error) {
	table := &accessTable{map[tokenHash]*tenant{}, map[string]*tenant{}, map[string]*tenant{}}
	token := a.config.Token
	if a.config.TokenFile != "" {
		if token, err = LoadToken(a.config.TokenFile); err != nil {
			return err
		}
	}
	if token != "" {
		table.callers[hashToken(token)] = nil
	}
	if path := a.config.TenantsFile; path != "" {
		if err := table.loadTenants(path, a.table.Load()); err != nil {
			return fmt.Errorf("tenants file %s: %w", path, err)
		}
	}
	a.table.Store(table)
	return nil
}

func (t *accessTable) loadTenants(path string, previous *accessTable) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var file struct {
		Version int       `toml:"version"`
		Tenants []*tenant `toml:"tenant"`
	}
	if err := tomlfile.Decode(content, &file); err != nil {
		return err
	}
	if cmp.Or(file.Version, 1) != 1 {
		return fmt.Errorf("version is %d, expected 1", file.Version)
	}
	for index, added := range file.Tenants {
		if added.usage = new(quotaUsage); previous.byName[added.Name] != nil {
			added.usage = previous.byName[added.Name].usage
		}
		if err := t.addTenant(added); err != nil {
			return fmt.Errorf("tenant %d (%.40q): %w", index+1, added.Name, err)
		}
	}
	return nil
}

// addTenant returns errors that quote no token.
func (t *accessTable) addTenant(added *tenant) error {
	switch {
	case blob.CheckNamespace(added.Name) != nil:
		return fmt.Errorf("name must have 1 to %d of the characters a-z, 0-9 and -", blob.MaxNamespaceLength)
	case t.byName[added.Name] != nil:
		return errors.New("an earlier tenant has the same name")
	case len(added.Namespaces) == 0:
		return errors.New("namespaces must not be empty")
	case added.BytesPerSecond != nil && *added.BytesPerSecond == 0:
		return errors.New("bytes_per_second must be positive; omit it for no quota, or remove the tokens to admit nothing")
	case added.BurstSize != nil && (*added.BurstSize == 0 || added.BytesPerSecond == nil):
		return errors.New("burst_size must be positive, and needs bytes_per_second")
	}
	t.byName[added.Name] = added
	for _, namespace := range added.Namespaces {
		if err := blob.CheckNamespace(namespace); err != nil {
			return err
		}
		if owner := t.byNamespace[namespace]; owner != nil {
			return fmt.Errorf("namespace %q already belongs to tenant %q", namespace, owner.Name)
		}
		t.byNamespace[namespace] = added
	}
	for index, token := range added.Tokens {
		if token == "" || !isPrintable(token) {
			return fmt.Errorf("token %d must have printable ASCII characters without spaces", index+1)
		}
		if _, isTaken := t.callers[hashToken(token)]; isTaken {
			return fmt.Errorf("token %d is already that of the operator or of a tenant", index+1)
		}
		t.callers[hashToken(token)] = added
	}
	return nil
}

// getQueueName returns the packer's queue for namespace. A namespace has one queue, which keeps its blobs in order.
func (a *Access) getQueueName(namespace string) string {
	if owner := a.table.Load().byNamespace[namespace]; owner != nil {
		return owner.Name
	}
	return "/" + namespace
}

package plan

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/baltra/dasnet/internal/base/tomlfile"
	"github.com/baltra/dasnet/internal/devnet/scenario"
)

const (
	// DefaultBasePort is the first port used at an address of a hosts file.
	DefaultBasePort = 12000
	// RoleReader marks the host that runs readers and rebuilds.
	RoleReader scenario.Role = "reader"

	maxHostCount = 10_000
)

var (
	hostRoles = append([]scenario.Role{RoleReader, scenario.RoleGateway, RoleFollower}, scenario.Roles...)
	// rangePattern matches a name such as "storage{1..200}.example.org".
	rangePattern = regexp.MustCompile(`^(.*)\{(\d{1,9})\.\.(\d{1,9})\}(.*)$`)
	namePattern  = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
)

// HostSpec is a [[host]] table of a hosts file.
type HostSpec struct {
	Name string `toml:"name"`
	// Address defaults to Name.
	Address string `toml:"address"`
	// Roles lists what the host may run; empty allows everything.
	Roles []scenario.Role `toml:"roles"`
	// MaxOpenFiles is the hard limit of a process on the host. It defaults to that of this machine.
	MaxOpenFiles int `toml:"max_open_files"`
}

// HostsFile is the content of a hosts file.
type HostsFile struct {
	Version  int        `toml:"version"`
	BasePort int        `toml:"base_port"`
	Hosts    []HostSpec `toml:"host"`
}

// ParseHosts decodes a hosts file and expands the ranges in its names.
func ParseHosts(content []byte) (*HostsFile, error) {
	file := &HostsFile{Version: formatVersion, BasePort: DefaultBasePort}
	if err := tomlfile.Decode(content, file); err != nil {
		return nil, err
	}
	if file.Version != formatVersion {
		return nil, fmt.Errorf("unsupported hosts file version %d, expected %d", file.Version, formatVersion)
	}
	var hosts []HostSpec
	names := map[string]bool{}
	for _, spec := range file.Hosts {
		expanded, err := spec.expand(maxHostCount - len(hosts))
		if err != nil {
			return nil, fmt.Errorf("host %q: %w", spec.Name, err)
		}
		for _, host := range expanded {
			if names[host.Name] || !namePattern.MatchString(host.Name) {
				return nil, fmt.Errorf("host name %q is repeated or does not match %s", host.Name, namePattern)
			}
			names[host.Name] = true
			host.Address = cmp.Or(host.Address, host.Name)
			hosts = append(hosts, host)
		}
	}
	file.Hosts = hosts
	return file, nil
}

func (spec HostSpec) expand(limit int) ([]HostSpec, error) {
	for _, role := range spec.Roles {
		if !slices.Contains(hostRoles, role) {
			return nil, fmt.Errorf("unknown role %q, expected one of %v", role, hostRoles)
		}
	}
	match := rangePattern.FindStringSubmatch(spec.Name)
	if match == nil {
		return []HostSpec{spec}, nil
	}
	first, _ := strconv.Atoi(match[2]) // The pattern admits only valid integers.
	last, _ := strconv.Atoi(match[3])
	if last < first || last-first >= limit {
		return nil, fmt.Errorf("range %d..%d is empty or exceeds %d hosts in all", first, last, maxHostCount)
	}
	var hosts []HostSpec
	for number := first; number <= last; number++ {
		spec.Name = fmt.Sprintf("%s%0*d%s", match[1], len(match[2]), number, match[4])
		hosts = append(hosts, spec)
	}
	return hosts, nil
}

// NewPortSource returns a PortSource that counts up from BasePort at each address.
func (file *HostsFile) NewPortSource() PortSource {
	usedCounts := map[string]int{}
	return func(address string) (int, error) {
		if (Host{Address: address}).IsLoopback() {
			address = LoopbackAddress // All loopback addresses belong to one machine.
		}
		port := file.BasePort + usedCounts[address]
		usedCounts[address]++
		if port < 1 || port > 65535 {
			return 0, errors.New("base_port leaves too few ports in [1, 65535] at " + address)
		}
		return port, nil
	}
}

package runner

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"

	"github.com/baltra/dasnet/internal/devnet/adversary"
	"github.com/baltra/dasnet/internal/devnet/checker"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/server/service"
)

var environmentPattern = regexp.MustCompile(`^(producer|storage|relay|swarm|gateway):(\w+=.*)$`)

// Request is what a user asks a devnet to run.
type Request struct {
	// Scenario is the name of a built-in scenario, the path of a file, or empty.
	Scenario string
	// OverrideNetwork, if set, replaces the sizes that the user gave explicitly.
	OverrideNetwork func(*scenario.Network)
	// BlockCount, if not nil, replaces the number of blocks.
	BlockCount *int
	NoLoad     bool
	LogLevel   string
	Profiling  bool
	// ShareSignatureChecks is copied to plan.Settings.
	ShareSignatureChecks bool
	// Environment holds entries of the form "ROLE:NAME=value".
	Environment []string
}

// CreatePlan writes to directory the plan of request for the hosts in the file at hostsPath.
func (request Request) CreatePlan(directory, hostsPath string) (*plan.Plan, error) {
	content, err := os.ReadFile(hostsPath)
	if err != nil {
		return nil, fmt.Errorf("read hosts file: %w", err)
	}
	hosts, err := plan.ParseHosts(content)
	if err != nil {
		return nil, fmt.Errorf("hosts file %s: %w", hostsPath, err)
	}
	timeline, settings, err := request.compileTimeline(nil)
	if err != nil {
		return nil, err
	}
	return plan.Create(directory, timeline, settings, hosts.Hosts, hosts.NewPortSource())
}

// compileTimeline validates the request. previous is the plan of a network to resume, or nil.
func (request Request) compileTimeline(previous *plan.Plan) (*scenario.Timeline, plan.Settings, error) {
	source, err := request.loadScenario(previous)
	if err != nil {
		return nil, plan.Settings{}, err
	}
	settings, err := request.parseSettings(source)
	if err != nil {
		return nil, settings, err
	}
	timeline, err := source.Compile(rand.Text())
	if err != nil {
		return nil, settings, err
	}
	if request.NoLoad {
		err = timeline.ResizeBlocks(0)
	} else if request.BlockCount != nil {
		err = timeline.ResizeBlocks(*request.BlockCount)
	} else if request.Scenario != "" && !timeline.HasLoad() {
		err = fmt.Errorf("scenario %s has no [[block]] or [[tenant]] table; add one, or pass --blocks", request.Scenario)
	}
	for _, name := range timeline.Require {
		_, checkErr := checker.ParseCheck(string(name))
		err = cmp.Or(err, checkErr)
	}
	settings.Resumed = previous != nil
	return timeline, settings, cmp.Or(err, adversary.Validate(timeline), checkResumable(timeline, previous))
}

func (request Request) parseSettings(source *scenario.Scenario) (plan.Settings, error) {
	isOpenEnded := request.Scenario == "" && request.BlockCount == nil
	settings := plan.Settings{
		UntilSignal: isOpenEnded, SteadyLoad: isOpenEnded && !request.NoLoad,
		LogLevel: cmp.Or(request.LogLevel, "info"), Profiling: request.Profiling, Environment: map[string][]string{},
		ShareSignatureChecks: request.ShareSignatureChecks || source.ShareSignatureChecks,
	}
	for _, entry := range slices.Concat(source.Environment, request.Environment) {
		match := environmentPattern.FindStringSubmatch(entry)
		if match == nil {
			return settings, fmt.Errorf("invalid environment entry %q, expected ROLE:NAME=value with the role producer, storage, relay, swarm or gateway", entry)
		}
		settings.Environment[match[1]] = append(settings.Environment[match[1]], match[2])
	}
	_, err := service.NewLogger(io.Discard, settings.LogLevel)
	return settings, err
}

// NewDefaultNetwork returns the sizes of a new devnet without a scenario, which has enough relays for P5.
func NewDefaultNetwork() scenario.Network {
	network := scenario.NewDefault().Network
	network.RelayCount = 18 // roster.MinUnlinkableRelayCount leaves no margin on the cells uploaded in a recovery.
	return network
}

// loadScenario takes each size from the flags, else from the scenario, else from the resumed network.
func (request Request) loadScenario(previous *plan.Plan) (source *scenario.Scenario, err error) {
	source = scenario.NewDefault()
	if request.Scenario != "" {
		if source, err = scenario.Load(request.Scenario); err != nil {
			return nil, err
		}
	} else if previous != nil {
		source.Network = previous.Timeline.Network
	} else {
		source.Network = NewDefaultNetwork()
	}
	if request.OverrideNetwork != nil {
		request.OverrideNetwork(&source.Network)
	}
	return source, nil
}

func checkResumable(timeline *scenario.Timeline, previous *plan.Plan) error {
	if previous == nil {
		return nil
	}
	existing, requested := previous.Timeline.Network, timeline.Network
	if existing.StorageCount != requested.StorageCount || existing.RelayCount != requested.RelayCount {
		return fmt.Errorf("%s holds a network of %d storage nodes and %d relays, which cannot resume with %d and %d",
			previous.Directory, existing.StorageCount, existing.RelayCount, requested.StorageCount, requested.RelayCount)
	}
	if len(timeline.Transitions)+len(previous.Timeline.Transitions) > 0 {
		return errors.New("a scenario with transitions needs a new data directory and leaves one that cannot be resumed, but " + previous.Directory + " holds a network")
	}
	if existing.StandbyCount != requested.StandbyCount {
		return fmt.Errorf("%s holds a network of %d standbys, which cannot resume with %d", previous.Directory, existing.StandbyCount, requested.StandbyCount)
	}
	if timeline.IsMalicious(scenario.Node{Role: scenario.RoleProducer}) {
		return errors.New("a scenario with a malicious producer needs a new data directory, but " + previous.Directory + " holds a network")
	}
	return nil
}

// Package transition makes a server process follow the chain of epochs.
//
// Each epoch is a network of its own, with its own links, files and tasks. A Supervisor runs a role once for each epoch that
// lists the server, from the moment at which the link is known until the retention of the epoch's last block has ended.
package transition

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/taskgroup"
	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport/chainsync"
)

// checkInterval separates the checks of the epochs that a link has ended, and the attempts to start one.
const checkInterval = time.Second

// StartFunc registers a role's handlers on runtime and returns its tasks. They end when the epoch is released.
// It is called in ascending order of epochs, and never concurrently.
type StartFunc = func(runtime *service.Runtime) ([]service.Task, error)

// Supervisor starts and releases the epochs of one process.
type Supervisor struct {
	host      *service.Host
	startRole StartFunc
	failures  chan error

	// The fields below belong to NewSupervisor, and then to Run.
	instances []*instance // in ascending order of epochs
	// decidedEpoch is the highest one that was started or passed over.
	decidedEpoch uint32

	status atomic.Pointer[Status]
}

// instance is a role that runs in one epoch.
type instance struct {
	runtime *service.Runtime
	// stop waits for the tasks and closes runtime.
	stop func()
}

// Run runs host, its other tasks, and a role in each of its epochs, until ctx ends or any task fails. The caller closes host.
func Run(ctx context.Context, host *service.Host, startRole StartFunc, tasks ...service.Task) error {
	s, err := NewSupervisor(host, startRole)
	if err != nil {
		return err
	}
	return host.Run(ctx, append(tasks, s.Run)...)
}

// NewSupervisor starts the known epochs, for a caller that does not run host. The caller must call Run, which stops them.
func NewSupervisor(host *service.Host, startRole StartFunc) (*Supervisor, error) {
	chain, _ := host.Chain.Get()
	// Without administrators no link can add the key later.
	if latest := chain.Latest(); len(latest.Administrators.Keys) == 0 && len(host.ListOwnMembers(chain.Networks())) == 0 {
		_, err := latest.IdentifyKey(host.Key)
		return nil, err
	}
	s := &Supervisor{host: host, startRole: startRole, failures: make(chan error, 1)}
	host.ServeRuntimes()
	s.servePort()
	err := host.BindAddresses(chain.Networks()...)
	if err == nil {
		err = s.startEpochs(chain)
	}
	if err != nil {
		s.stopInstances()
		return nil, err
	}
	s.publishStatus()
	s.serveStatus()
	return s, nil
}

// Run follows the chain until ctx ends or a task of an epoch fails.
func (s *Supervisor) Run(ctx context.Context) error {
	defer s.stopInstances()
	polls := taskgroup.New()
	defer polls.Close()
	polls.Go(func() { s.pollChain(polls.Context()) })
	polls.Go(func() { s.offerChain(polls.Context()) })
	errorLog := rate.Sometimes{Interval: time.Minute}
	for {
		chain, changed := s.host.Chain.Get()
		if s.decidedEpoch < chain.Latest().Epoch {
			if err := s.host.BindAddresses(chain.Networks()...); err != nil {
				return err
			}
			// A full disk must not stop the epochs that run.
			if err := s.startEpochs(chain); err != nil {
				errorLog.Do(func() { s.host.Logger.Error("cannot start an epoch", "epoch", s.decidedEpoch+1, "error", err) })
			}
		}
		s.instances = slices.DeleteFunc(s.instances, s.releaseIfExpired)
		s.publishStatus()
		var nextCheck <-chan time.Time
		if latest := chain.Latest().Epoch; s.decidedEpoch < latest || len(s.instances) > 0 && s.instances[0].runtime.Network.Epoch < latest {
			nextCheck = time.After(timing.GetTickDelay(checkInterval))
		}
		select {
		case <-ctx.Done():
			return nil
		case err := <-s.failures:
			return err
		case <-changed:
		case <-nextCheck:
		}
	}
}

// startEpochs starts the epochs of chain above decidedEpoch, and only then lets the port refuse the others.
func (s *Supervisor) startEpochs(chain *epoch.Chain) error {
	for _, network := range chain.Networks() {
		if network.Epoch <= s.decidedEpoch {
			continue
		}
		if err := s.startEpoch(network); err != nil {
			return err
		}
		if s.decidedEpoch = network.Epoch; s.status.Load() != nil {
			s.host.Logger.Info("link applied", "epoch", network.Epoch, "first_height", network.FirstHeight, "is_member", s.host.FindKey(network) != nil)
		}
	}
	s.host.Port.SetLatestNetwork(chain.Latest())
	s.host.AcceptLinks()
	return nil
}

func (s *Supervisor) startEpoch(network *roster.Network) error {
	if s.host.IsReleased(network) {
		return nil
	}
	if s.host.FindKey(network) == nil {
		if directory := s.host.GetEpochDirectory(network); service.IsClaimed(directory) {
			s.host.Logger.Warn("the data of an epoch is neither served nor pruned, because no --key belongs to that epoch", "epoch", network.Epoch, "path", directory)
		}
		return nil
	}
	runtime, err := s.host.OpenRuntime(network)
	if err != nil {
		return err
	}
	g := newGossip(runtime)
	tasks, err := s.startRole(runtime)
	if err != nil {
		runtime.Close()
		return err
	}
	runtime.StartMesh()
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer runtime.Close()
		if err := runtime.Run(ctx, append(tasks, g.announceChanges, g.pullUpdates)...); err != nil {
			select {
			case s.failures <- err:
			default:
			}
		}
	}()
	s.instances = append(s.instances, &instance{runtime: runtime, stop: func() {
		cancel()
		<-done
	}})
	return nil
}

func (s *Supervisor) stopInstances() {
	for _, running := range s.instances {
		running.stop()
	}
}

// selectActive returns the instance that certifies new blocks, or else the one closest to it, or nil.
func (s *Supervisor) selectActive(progress chainsync.Progress) (active *instance) {
	for _, running := range s.instances {
		if active == nil || running.runtime.Network.Epoch <= progress.StartedEpoch {
			active = running
		}
	}
	return active
}

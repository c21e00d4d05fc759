package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/baltra/dasnet/internal/devnet/checker"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/report"
	"github.com/baltra/dasnet/internal/server/service"
)

// LocalConfig describes a devnet on this machine.
type LocalConfig struct {
	Request
	// Directory holds the plan, the data and the history. If it is empty, a
	// temporary directory is used, and deleted unless the run fails or is profiled.
	Directory   string
	ReportPaths report.Paths
	Output      io.Writer
}

// RunLocal runs a whole devnet on loopback, checks its history and prints the
// summary. It returns an error if a check is violated. After a scenario in a
// terminal, it serves the live page until ctx ends.
func RunLocal(ctx context.Context, config LocalConfig) (err error) {
	if _, _, err := config.compileTimeline(nil); err != nil {
		return err
	}
	if err := config.ReportPaths.CheckDirectories(); err != nil {
		return err
	}
	if config.Directory == "" {
		if config.Directory, err = os.MkdirTemp("", "dasnet-devnet-"); err != nil {
			return err
		}
		defer func() {
			if err != nil {
				err = fmt.Errorf("%w (logs and history are in %s)", err, config.Directory)
			} else if !config.Profiling {
				err = os.RemoveAll(config.Directory)
			}
		}()
	}
	lock, err := service.LockDirectory(config.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	var page *finalPage
	if config.Scenario != "" && isTerminal(config.Output) {
		page = new(finalPage)
	}
	if err = config.runNetwork(ctx, page); errors.Is(err, errStartupInterrupted) {
		_, err = fmt.Fprintln(config.Output, "verdict p99 not measured:", err)
		return err
	} else if err != nil {
		return err
	}
	err = config.checkHistory()
	return errors.Join(err, page.serveUntilSignal(ctx, config.Output))
}

func (config LocalConfig) runNetwork(ctx context.Context, page *finalPage) error {
	previous, err := plan.Load(config.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	timeline, settings, err := config.compileTimeline(previous)
	if err != nil {
		return err
	}
	verb, preferredPort := "starting", 0
	if previous != nil {
		// The same ports keep copies of the network file valid.
		verb, preferredPort = "resuming", previous.Hosts[0].StatusPort
		if err := archiveRun(config.Directory); err != nil {
			return err
		}
	}
	ports := plan.NewPortReservation(preferredPort)
	defer ports.Close()
	host := plan.HostSpec{Name: "local", Address: plan.LoopbackAddress}
	localPlan, err := plan.Create(config.Directory, timeline, settings, []plan.HostSpec{host}, ports.NextPort)
	if err != nil {
		return err
	}
	network := timeline.Network
	fmt.Fprintf(config.Output, "%s %d storage nodes, %d relays and %d light nodes in %s\n", verb, network.StorageCount, network.RelayCount, network.LightCount, localPlan.Directory)
	localPlan.WriteRateLimitNotice(config.Output)
	return runShare(ctx, Config{
		Plan: localPlan, HostName: host.Name, Output: config.Output, finalPage: page,
		DataDirectory: localPlan.Directory, HistoryDirectory: filepath.Join(localPlan.Directory, history.DirectoryName),
	})
}

// archiveRun removes the nodes file of the previous run and moves its history aside.
func archiveRun(directory string) error {
	if err := os.RemoveAll(filepath.Join(directory, NodesFileName)); err != nil {
		return err
	}
	latest := filepath.Join(directory, history.DirectoryName)
	if err := os.Rename(latest, latest+time.Now().UTC().Format("-until-20060102T150405.000")); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (config LocalConfig) checkHistory() error {
	recorded, err := history.Load(history.FindDirectory(config.Directory))
	if err != nil {
		return err
	}
	result := checker.Check(recorded)
	return errors.Join(result.WriteFiles(config.ReportPaths), result.WriteSummary(config.Output), result.Err())
}

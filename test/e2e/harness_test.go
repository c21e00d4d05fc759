//go:build unix

package e2e

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

const (
	// commandTimeout and conditionTimeout only end a test that hangs.
	commandTimeout   = 5 * time.Minute
	conditionTimeout = 2 * time.Minute
	pollInterval     = 50 * time.Millisecond

	repositoryRoot = "../.."
)

var binaryDirectory string

func TestMain(m *testing.M) {
	// A small devnet mostly waits for its timeline, so 2 cores can run more of them than the default of 2.
	if err := flag.Set("test.parallel", strconv.Itoa(3+runtime.GOMAXPROCS(0)/2)); err != nil {
		panic(err)
	}
	m.Run()
	_ = os.RemoveAll(binaryDirectory)
}

var buildBinary = sync.OnceValues(func() (path string, err error) {
	// The test cache records this walk, so a changed source file invalidates cached results.
	for _, directory := range []string{"client", "cmd", "internal", "light", "scenarios"} {
		err = errors.Join(err, filepath.WalkDir(filepath.Join(repositoryRoot, directory), func(_ string, _ fs.DirEntry, err error) error { return err }))
	}
	if err != nil {
		return "", err
	}
	if binaryDirectory, err = os.MkdirTemp("", "dasnet-e2e-"); err != nil {
		return "", err
	}
	path = filepath.Join(binaryDirectory, "dasnet")
	if output, err := exec.Command("go", "build", "-o", path, filepath.Join(repositoryRoot, "cmd", "dasnet")).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build dasnet: %w\n%s", err, output)
	}
	return path, nil
})

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// waitUntil polls isDone, and fails the test after conditionTimeout.
func waitUntil(t testing.TB, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(conditionTimeout); !isDone(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v while waiting until %s", conditionTimeout, description)
		}
	}
}

// writeTestFile writes content to a new temporary file called name and returns its path.
func writeTestFile(t testing.TB, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// process is a child that ends with its test at the latest. A failed test logs its output.
type process struct {
	t          testing.TB
	command    *exec.Cmd
	outputPath string
	exited     chan struct{}
}

// startDasnet starts dasnet with arguments.
func startDasnet(t testing.TB, arguments ...string) *process {
	t.Helper()
	binary, err := buildBinary()
	requireNoError(t, err)
	return startProcess(t, append([]string{binary}, arguments...)...)
}

// runDasnet runs dasnet to its end, requires success and returns its output.
func runDasnet(t testing.TB, arguments ...string) string {
	t.Helper()
	return startDasnet(t, arguments...).requireExitCode(0)
}

// startProcess starts a whole command line, such as the command of a node in nodes.json.
func startProcess(t testing.TB, commandLine ...string) *process {
	t.Helper()
	p := &process{t, exec.Command(commandLine[0], commandLine[1:]...), filepath.Join(t.TempDir(), "output"), make(chan struct{})}
	output, err := os.Create(p.outputPath)
	requireNoError(t, err)
	defer output.Close()
	p.command.Stdout, p.command.Stderr = output, output
	requireNoError(t, p.command.Start())
	go func() {
		defer close(p.exited)
		_ = p.command.Wait() // requireExitCode reads the result from ProcessState.
	}()
	t.Cleanup(func() {
		p.sendSignal(syscall.SIGTERM)
		p.waitForExit(conditionTimeout)
		if t.Failed() {
			t.Logf("output of %s:\n%s", strings.Join(commandLine[1:], " "), p.readOutput())
		}
	})
	return p
}

// sendSignal does nothing if the process has exited.
func (p *process) sendSignal(signal os.Signal) { _ = p.command.Process.Signal(signal) }

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func (p *process) waitForExit(timeout time.Duration) {
	select {
	case <-p.exited:
	case <-time.After(timeout):
		p.t.Errorf("%s did not exit within %v", p.command, timeout)
		p.sendSignal(syscall.SIGKILL)
		<-p.exited
	}
}

// requireExitCode waits for the process and returns its output.
func (p *process) requireExitCode(expected int) string {
	p.t.Helper()
	p.waitForExit(commandTimeout)
	if actual := p.command.ProcessState.ExitCode(); actual != expected {
		p.t.Fatalf("%s ended with exit code %d, expected %d", p.command, actual, expected)
	}
	return p.readOutput()
}

// readOutput returns the standard output and standard error so far.
func (p *process) readOutput() string {
	content, err := os.ReadFile(p.outputPath)
	requireNoError(p.t, err)
	return string(content)
}

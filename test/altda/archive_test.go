package altda_test

import (
	"crypto/rand"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// startS3Server runs SeaweedFS on loopback with the bucket "rollup", and exports its credentials.
func startS3Server(t *testing.T) (endpoint string) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", rand.Text())
	t.Setenv("AWS_SESSION_TOKEN", "")
	t.Setenv("AWS_REGION", "us-east-1")
	// The path of a Unix socket is too short for a t.TempDir.
	directory, err := os.MkdirTemp("", "s3")
	requireNoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	arguments := []string{
		"-logtostderr", "server", "-s3", "-dir", directory, "-ip", "127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=16", "-volume.max=32", "-volume.minFreeSpace=0", "-volume.preStopSeconds=0", "-s3.port.iceberg=0",
		"-filer.localSocket", filepath.Join(directory, "filer.sock"), "-s3.localSocket", filepath.Join(directory, "s3.sock"),
	}
	addresses := map[string]string{}
	for _, service := range []string{"master", "volume", "filer", "s3"} {
		for _, flag := range []string{service + ".port", service + ".port.grpc"} {
			addresses[flag] = reserveAddress(t)
			_, port, _ := net.SplitHostPort(addresses[flag])
			arguments = append(arguments, "-"+flag, port)
		}
	}
	startProcessWithSignal(t, os.Kill, "weed", arguments...)
	waitUntil(t, "the filer has created the bucket", func() bool {
		statusCode, _ := sendRequest(http.MethodPost, addresses["filer.port"], "/buckets/rollup/")
		return statusCode == http.StatusCreated
	})
	// The first volume can take 15 s, which exceeds the timeout of the gateway's first write.
	waitUntil(t, "the bucket has a writable volume", func() bool {
		_, assignment := sendRequest(http.MethodGet, addresses["master.port"], "/dir/assign?collection=rollup")
		return strings.Contains(assignment, `"fid"`)
	})
	waitUntil(t, "the S3 server refuses an anonymous request", func() bool {
		statusCode, _ := sendRequest(http.MethodGet, addresses["s3.port"], "/rollup/object")
		return statusCode == http.StatusForbidden
	})
	return "http://" + addresses["s3.port"]
}

func TestFreshDerivationFromArchiveAfterRetention(t *testing.T) {
	s3Flags := []string{"--archive", "s3://rollup/archive", "--archive-endpoint", startS3Server(t)}
	network := startDevnet(t, "--retention", "8s")
	archives := map[string][]string{"Directory": {"--archive", filepath.Join(t.TempDir(), "archive")}, "S3": s3Flags}
	stopByAddress := map[string]func(){}
	for _, flags := range archives {
		address, stop := network.startGateway(t, flags...)
		stopByAddress[address] = stop
	}

	var inbox batchInbox
	expected := [][]byte{generateData(1), generateData(130_000), generateData(1_000_000)}
	for _, data := range expected {
		valid := submitFrame(t, newClient(network.getProducerAddress()), data)
		inbox = append(inbox, valid[:relaySignersOffset], valid)
	}
	for address, stop := range stopByAddress {
		waitUntil(t, "the gateway has archived every block without a read", func() bool {
			_, metrics := sendRequest(http.MethodGet, address, "/metrics")
			return strings.Contains(metrics, "archive_next_height 4\n") && strings.Contains(metrics, "archive_missing_heights 0\n")
		})
		stop()
	}
	waitUntil(t, "the network has pruned the last block", func() bool {
		_, err := deriveFrames(t.Context(), network.getProducerAddress(), inbox[len(inbox)-1:])
		return err != nil && strings.HasSuffix(err.Error(), "503")
	})

	for name, flags := range archives {
		t.Run(name, func(t *testing.T) {
			address, _ := network.startGateway(t, append(flags, "--archive-read-only")...)
			requireFrames(t, address, inbox, expected...)
		})
	}
	t.Run("WrongSecretIsRefusedAtStart", func(t *testing.T) {
		t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
		output, err := exec.Command(network.binary, append([]string{"gateway", "--network", network.getNetworkPath()}, s3Flags...)...).CombinedOutput()
		if err == nil || !strings.Contains(string(output), "signature") {
			t.Errorf("gateway ended with %v and output %q, expected an error about the signature", err, output)
		}
	})
}

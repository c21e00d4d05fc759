package altda_test

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// startS3Server runs MinIO on loopback with the bucket "rollup", and exports its credentials.
func startS3Server(t *testing.T, directory string) (endpoint string) {
	secret := rand.Text()
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": secret, "AWS_SESSION_TOKEN": "", "AWS_REGION": "us-east-1",
		"MINIO_ROOT_USER": "test", "MINIO_ROOT_PASSWORD": secret, "MINIO_BROWSER": "off", "MINIO_UPDATE": "off",
	} {
		t.Setenv(name, value)
	}
	address := reserveAddress(t)
	requireNoError(t, os.Mkdir(filepath.Join(directory, "rollup"), 0o700))
	startProcess(t, "minio", "server", "--quiet", "--address", address, "--certs-dir", t.TempDir(), directory)
	waitUntil(t, "the S3 server is initialized and has a write quorum", func() bool {
		statusCode, _ := sendRequest(http.MethodGet, address, "/minio/health/cluster")
		return statusCode == http.StatusOK
	})
	return "http://" + address
}

func TestFreshDerivationFromArchiveAfterRetention(t *testing.T) {
	s3Flags := []string{"--archive", "s3://rollup/archive", "--archive-endpoint", startS3Server(t, t.TempDir())}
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
			runCommand := func(arguments ...string) string {
				output, err := exec.Command(network.binary, slices.Concat(arguments, []string{"--network", network.getNetworkPath()}, flags)...).CombinedOutput()
				if err != nil {
					t.Errorf("%v failed with %v: %s", arguments, err, output)
				}
				return string(output)
			}
			if output := runCommand("archive", "verify"); !strings.HasPrefix(output, "heights 1 to 3: 3 objects") {
				t.Errorf("output of the verification is %q, expected 3 objects", output)
			}
			offset := fmt.Sprint(binary.BigEndian.Uint32(inbox[len(inbox)-1][rangeOffset:]))
			if block := runCommand("get", "--height", "3", "--offset", offset, "--output", "-"); block != string(encodeFrame(t, expected[2])) {
				t.Errorf("get returned %.100q, expected the third frame", block)
			}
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

// damageLargeFiles flips a bit in each file of at least minSize bytes below directory, and returns their number.
func damageLargeFiles(t *testing.T, directory string, minSize int) (fileCount int) {
	requireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if content, _ := os.ReadFile(path); len(content) >= minSize {
			content[len(content)/2] ^= 1
			fileCount++
			return os.WriteFile(path, content, 0o600)
		}
		return err
	}))
	return fileCount
}

func TestDamagedObjectIsReplacedBeforeRetentionEnds(t *testing.T) {
	const frameSize = 1_000_000
	directory, s3Directory := t.TempDir(), t.TempDir()
	flagsByDirectory := map[string][]string{
		directory:                            {"--archive", directory},
		filepath.Join(s3Directory, "rollup"): {"--archive", "s3://rollup", "--archive-endpoint", startS3Server(t, s3Directory)},
	}
	network := startDevnet(t, "--retention", "30s")
	addressByDirectory := map[string]string{}
	for directory, flags := range flagsByDirectory {
		addressByDirectory[directory], _ = network.startGateway(t, flags...)
	}
	expected := generateData(frameSize)
	inbox := batchInbox{submitFrame(t, newClient(network.getProducerAddress()), expected)}
	for directory, address := range addressByDirectory {
		waitUntil(t, "the gateway has archived the block", func() bool {
			_, metrics := sendRequest(http.MethodGet, address, "/metrics")
			return strings.Contains(metrics, "archive_next_height 2\n") && strings.Contains(metrics, "archive_missing_heights 0\n")
		})
		if fileCount := damageLargeFiles(t, directory, frameSize); fileCount != 1 {
			t.Fatalf("damaged %d files in %s, expected 1", fileCount, directory)
		}
	}
	waitUntil(t, "the network has pruned the block", func() bool {
		_, err := deriveFrames(t.Context(), network.getProducerAddress(), inbox)
		return err != nil && strings.HasSuffix(err.Error(), "503")
	})
	for _, address := range addressByDirectory {
		requireFrames(t, address, inbox, expected)
	}
}

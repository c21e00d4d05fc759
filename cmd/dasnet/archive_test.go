package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/store/archive"
)

// writeArchive writes network.toml and the directory archive, which has heights 1, 2 and 5 and a second block at 5.
// The object of height 2 came from a commitment, so it has a joint certificate and no signature.
func writeArchive(t *testing.T) (*archive.Archive, []header.Header) {
	t.Chdir(t.TempDir())
	cluster := retrievaltest.NewCluster(t, 6)
	networkFile, err := cluster.Network.Encode()
	err = errors.Join(err, os.WriteFile("network.toml", networkFile, 0o600))
	target, headers := archive.New(archive.Directory("archive"), epoch.NewTracker(cluster.Network)), []header.Header{}
	for index, height := range []uint64{1, 2, 5, 5} {
		data := fmt.Append(nil, "block number ", index)
		h := cluster.AddBlock(height, data)
		certificate := cluster.CertifyHeader(h)
		if height == 2 {
			h.Signature, certificate = header.Header{}.Signature, headertest.CertifyJoint(t, cluster.Network, cluster.Keys, h.Hash())
		}
		headers, err = append(headers, h), errors.Join(err, target.WriteBlock(t.Context(), archive.NewObject(h, certificate, data)))
	}
	if err != nil {
		t.Fatal(err)
	}
	return target, headers
}

func TestArchivedBlockIsReadAndProvenWithoutServers(t *testing.T) {
	_, headers := writeArchive(t)
	for index, h := range headers {
		get := fmt.Sprintf("get --network network.toml --archive archive --height %d --header-hash %s", h.Height, h.Hash())
		expectOperatorOutput(t, get+" --output -", fmt.Sprint("block number ", index))
		expectOperatorOutput(t, get+" --offset 6 --length 6 --proof proof --output -", "number")
		expectOperatorOutput(t, "verify --network network.toml proof", fmt.Sprintf(`"height":%d,"length":6,"offset":6`, h.Height))
	}
	requireCommandError(t, "get --network network.toml --archive absent --height 1 --output -", "--archive")
}

func TestListingSelectsOnlyAnUnambiguousBlock(t *testing.T) {
	source, headers := writeArchive(t)
	for selected, expected := range map[altda.BlockID]string{
		{Height: 2}:               headers[1].Hash().String(),
		{Hash: headers[3].Hash()}: fmt.Sprint(altda.GetBlockID(headers[3])),
		{Height: 3}:               "no such block",
		{Height: 5}:               "--header-hash",
	} {
		if actual := fmt.Sprint(findArchivedBlock(t.Context(), source, selected)); !strings.Contains(actual, expected) {
			t.Errorf("result for %v is %s, expected %s", selected, actual, expected)
		}
	}
}

func TestArchiveVerifyFailsOnlyForARangeWithAGap(t *testing.T) {
	writeArchive(t)
	const verify = "archive verify --network network.toml --archive archive --offline"
	expectOperatorOutput(t, verify+" --to 2", "heights 1 to 2: 2 objects")
	if output, err := runOperatorCommand(verify); err == nil || !strings.Contains(output, "heights 3 to 4: missing") {
		t.Errorf("output is %q with error %v, expected heights 3 to 4 and an error", output, err)
	}
}

package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/client"
)

type verifyFlags struct {
	networkFile, dataFile, output string
	hasData                       bool
}

func newVerifyCommand() *cobra.Command {
	var options verifyFlags
	command := &cobra.Command{
		Use:   "verify --network FILE PROOF",
		Short: "Check offline that a byte range is in a certified block",
		Long: "Check a range proof that \"dasnet get --proof\" wrote, and print what it proves as JSON.\n" +
			"PROOF may be - for standard input. No server is contacted.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			options.hasData = command.Flags().Changed("data")
			proven, err := options.verifyProof(paths[0], command.InOrStdin())
			if err != nil {
				return err
			}
			isStandardOutput := isSameOutput(options.output, "-", command.OutOrStdout())
			if err := writeOutput(options.output, proven.Data, command.OutOrStdout()); err != nil || isStandardOutput {
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(map[string]any{
				"height": proven.Header.Height, "header_hash": proven.Header.Hash(),
				"offset": proven.Offset, "length": len(proven.Data), "sha256": fmt.Sprintf("%x", sha256.Sum256(proven.Data)),
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.networkFile, "network", "", "network `FILE` (required)")
	flags.StringVar(&options.dataFile, "data", "", "fail unless the proven bytes equal this `FILE`")
	flags.StringVarP(&options.output, "output", "o", "", "write the proven bytes to `FILE`, or with - print them instead of the JSON")
	cobra.CheckErr(command.MarkFlagRequired("network"))
	return command
}

func (f verifyFlags) verifyProof(proofPath string, standardInput io.Reader) (proven client.ProvenRange, err error) {
	network, err := client.LoadNetwork(f.networkFile)
	if err != nil {
		return proven, err
	}
	proof, err := readProofInput(proofPath, standardInput)
	if err != nil {
		return proven, err
	}
	if proven, err = client.VerifyRangeProof(network, proof); err != nil || !f.hasData {
		return proven, err
	}
	expected, err := readProofInput(f.dataFile, standardInput)
	if err == nil && !bytes.Equal(proven.Data, expected) {
		err = fmt.Errorf("the %d proven bytes at offset %d differ from --data %s", len(proven.Data), proven.Offset, f.dataFile)
	}
	return proven, err
}

// readProofInput stops one byte beyond the largest proof.
func readProofInput(path string, input io.Reader) ([]byte, error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input = file
	}
	return io.ReadAll(io.LimitReader(input, client.MaxRangeProofSize+1))
}

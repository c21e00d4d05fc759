package main

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/epoch"
)

func newNetworkExportRosterCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "export-roster FILE",
		Short: "Print a network file's keys, hashes and links as JSON, for the Solidity verifier",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			chain, err := epoch.LoadChain(paths[0])
			if err != nil {
				return err
			}
			exported, err := altda.NewContractRoster(chain)
			if err != nil {
				return err
			}
			encoder := json.NewEncoder(command.OutOrStdout())
			encoder.SetIndent("", "  ")
			return encoder.Encode(exported)
		},
	}
}

package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/epoch/draft"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

func newNetworkSignCommand() *cobra.Command {
	var keyPath, outputPath string
	command := &cobra.Command{
		Use:   "sign FILE PROPOSAL --key FILE --output FILE",
		Short: "Sign a proposal with an administrator's key, offline",
		Long: `Check PROPOSAL against the network file FILE, print what it changes, and write an
administrator's signature. Read it first with "dasnet network show FILE PROPOSAL":
a signature cannot be withdrawn until the proposal expires. No server is contacted.`,
		Example: "  dasnet network sign network.toml proposal.toml --key alice.key --output alice.sig",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, paths []string) error {
			chain, proposal, err := loadProposal(paths[0], paths[1])
			if err != nil {
				return err
			}
			key, err := roster.LoadAdministratorKey(keyPath)
			if err != nil {
				return err
			}
			if err := proposal.CheckAge(time.Now()); err != nil {
				return err
			}
			if err := printProposal(command.OutOrStdout(), chain, proposal); err != nil {
				return err
			}
			signature, err := chain.SignProposal(key, proposal)
			if err != nil {
				return fmt.Errorf("%s: %w", keyPath, err)
			}
			if err := createOutputFile(outputPath, draft.EncodeSignature(signature)); err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "wrote %s, the signature of %s\n", outputPath, draft.FormatAdministrator(signature.AdministratorIndex))
			return err
		},
	}
	command.Flags().StringVar(&keyPath, "key", "", "the administrator's private key `file` (required)")
	command.Flags().StringVarP(&outputPath, "output", "o", "", "signature `file` to create (required)")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("key"), command.MarkFlagRequired("output")))
	return command
}

func loadProposal(networkPath, proposalPath string) (*epoch.Chain, *epoch.Proposal, error) {
	chain, err := epoch.LoadChain(networkPath)
	if err != nil {
		return nil, nil, err
	}
	proposal, err := draft.LoadProposal(proposalPath)
	return chain, proposal, err
}

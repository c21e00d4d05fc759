package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/crypto/bls"
	"github.com/baltra/dasnet/internal/protocol/epoch/draft"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const thresholdFlag = "administrator-threshold"

// administratorFlags give a root epoch its administrators.
type administratorFlags struct{ threshold int }

func (f *administratorFlags) registerThresholdFlag(command *cobra.Command) {
	command.Flags().IntVar(&f.threshold, thresholdFlag, 0, "`COUNT` of administrators that must sign a transition (default: a majority)")
}

// addAdministrators returns network with the administrators that have keys. Without keys it returns network itself.
func (f *administratorFlags) addAdministrators(network *roster.Network, keys []*bls.PublicKey) (*roster.Network, error) {
	if len(keys) == 0 {
		if f.threshold != 0 {
			return nil, errors.New("--" + thresholdFlag + " needs the member files of \"dasnet keygen --role administrator\"")
		}
		return network, nil
	}
	administrators, err := roster.NewAdministrators(keys, draft.SelectThreshold(f.threshold, len(keys)))
	if err != nil {
		return nil, err
	}
	return network.WithAdministrators(administrators)
}

// checkSameAdministrators fails if network would take from the file at path, which has replaced, its administrators or links.
func checkSameAdministrators(path string, replaced, network *roster.Network) error {
	switch {
	case len(replaced.EncodedLinks) > 0:
		return fmt.Errorf("%s has links to later epochs, and replacing it would lose them; change this network with \"dasnet network propose\"", path)
	case len(replaced.Administrators.Keys) > 0 && replaced.Administrators.ComputeHash() != network.Administrators.ComputeHash():
		return fmt.Errorf("%s has other administrators or another threshold; change them with \"dasnet network propose\", "+
			"or delete the file if nobody uses it", path)
	}
	return nil
}

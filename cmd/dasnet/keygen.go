package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/crypto/bls"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// advertiseFlags are the addresses that a member file publishes.
type advertiseFlags struct{ address, lightURL string }

func (f *advertiseFlags) registerFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.address, "address", "", "`host:port` at which other servers reach this one (required for a server)")
	command.Flags().StringVar(&f.lightURL, "light-url", "", "ws:// or wss:// `URL` at which light nodes reach this relay")
}

func (f *advertiseFlags) encodeMemberFile(key *roster.PrivateKey) ([]byte, error) {
	if f.address == "" {
		return nil, errors.New(`required flag "address" not set`)
	}
	member := key.NewMember(f.address, f.lightURL)
	if err := member.Validate(); err != nil {
		return nil, err
	}
	return member.Encode()
}

func newKeygenCommand() *cobra.Command {
	var roleName, keyPath string
	var advertise advertiseFlags
	command := &cobra.Command{
		Use:   "keygen --role ROLE [--address HOST:PORT] --output FILE",
		Short: "Generate the private key and the public member file of a server or an administrator",
		Long: `Generate the keys of a server or an administrator. FILE receives the private key,
readable only by you. FILE.pub receives the public keys and addresses: send it to
whoever runs "dasnet network create" or "dasnet network propose". Keep an
administrator's key offline. Existing files are never overwritten.`,
		Example: `  dasnet keygen --role storage --address store1.example.org:7400 --output store1.key
  dasnet keygen --role relay --address relay1.example.org:7400 \
      --light-url wss://relay1.example.org:7443 --output relay1.key
  dasnet keygen --role administrator --output alice.key`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := generateKeyFiles(roleName, keyPath, advertise); err != nil {
				return err
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "private key: %s\nmember file: %[1]s.pub\n", keyPath)
			return err
		},
	}
	command.Flags().StringVar(&roleName, "role", "", "producer, storage, relay or administrator (required)")
	command.Flags().StringVarP(&keyPath, "output", "o", "", "private key `file` to create (required)")
	advertise.registerFlags(command)
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("role"), command.MarkFlagRequired("output"),
		command.RegisterFlagCompletionFunc("role",
			cobra.FixedCompletions([]string{"producer", "storage", "relay", roster.AdministratorRole}, cobra.ShellCompDirectiveNoFileComp))))
	return command
}

// generateKey returns the member file of a new key, and the function that saves that key.
func generateKey(roleName string, advertise advertiseFlags) (memberFile []byte, saveKey func(path string) error, err error) {
	if roleName == roster.AdministratorRole {
		if advertise != (advertiseFlags{}) {
			return nil, nil, errors.New("an administrator runs no server, so --address and --light-url are not allowed")
		}
		key := bls.GenerateKey()
		memberFile, err = roster.EncodeAdministrator(key.DerivePublicKey())
		return memberFile, func(path string) error { return roster.SaveAdministratorKey(path, key) }, err
	}
	role, err := roster.ParseRole(roleName)
	if err != nil {
		return nil, nil, fmt.Errorf("invalid role %q: expected producer, storage, relay or administrator", roleName)
	}
	key, err := roster.GenerateKey(role)
	if err != nil {
		return nil, nil, err
	}
	memberFile, err = advertise.encodeMemberFile(key)
	return memberFile, key.Save, err
}

// generateKeyFiles creates both keyPath and keyPath.pub, or neither.
func generateKeyFiles(roleName, keyPath string, advertise advertiseFlags) error {
	memberFile, saveKey, err := generateKey(roleName, advertise)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(keyPath), 0o700); err != nil {
		return err
	}
	if err := saveKey(keyPath); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s already exists; keygen never overwrites a file", keyPath)
	} else if err != nil {
		return err
	}
	if err := atomicfile.Create(keyPath+".pub", memberFile, 0o644); err != nil {
		return errors.Join(err, os.Remove(keyPath))
	}
	return nil
}

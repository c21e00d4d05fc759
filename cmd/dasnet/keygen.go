package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// advertiseFlags are the addresses that a member file publishes.
type advertiseFlags struct{ address, lightURL string }

func (f *advertiseFlags) registerFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.address, "address", "", "`host:port` at which other servers reach this one (required)")
	command.Flags().StringVar(&f.lightURL, "light-url", "", "ws:// or wss:// `URL` at which light nodes reach this relay")
	cobra.CheckErr(command.MarkFlagRequired("address"))
}

func (f *advertiseFlags) encodeMemberFile(key *roster.PrivateKey) ([]byte, error) {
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
		Use:   "keygen --role ROLE --address HOST:PORT --output FILE",
		Short: "Generate a server's private key and public member file",
		Long: `Generate a server's keys. FILE receives the private key, readable only by you.
FILE.pub receives the public keys and addresses: send it to whoever runs
"dasnet network create". Existing files are never overwritten.`,
		Example: `  dasnet keygen --role storage --address store1.example.org:7400 --output store1.key
  dasnet keygen --role relay --address relay1.example.org:7400 \
      --light-url wss://relay1.example.org:7443 --output relay1.key`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := generateKeyFiles(roleName, keyPath, advertise); err != nil {
				return err
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "private key: %s\nmember file: %[1]s.pub\n", keyPath)
			return err
		},
	}
	command.Flags().StringVar(&roleName, "role", "", "producer, storage or relay (required)")
	command.Flags().StringVarP(&keyPath, "output", "o", "", "private key `file` to create (required)")
	advertise.registerFlags(command)
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("role"), command.MarkFlagRequired("output"),
		command.RegisterFlagCompletionFunc("role",
			cobra.FixedCompletions([]string{"producer", "storage", "relay"}, cobra.ShellCompDirectiveNoFileComp))))
	return command
}

// generateKeyFiles creates both keyPath and keyPath.pub, or neither.
func generateKeyFiles(roleName, keyPath string, advertise advertiseFlags) error {
	role, err := roster.ParseRole(roleName)
	if err != nil {
		return err
	}
	key, err := roster.GenerateKey(role)
	if err != nil {
		return err
	}
	memberFile, err := advertise.encodeMemberFile(key)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(keyPath), 0o700); err != nil {
		return err
	}
	if err := key.Save(keyPath); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s already exists; keygen never overwrites a file", keyPath)
	} else if err != nil {
		return err
	}
	if err := atomicfile.Create(keyPath+".pub", memberFile, 0o644); err != nil {
		return errors.Join(err, os.Remove(keyPath))
	}
	return nil
}

package main

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/store/archive"
	"github.com/baltra/dasnet/internal/store/archive/s3store"
)

var errNoArchive = errors.New("--archive needs a directory or s3://BUCKET[/PREFIX]")

// archiveFlags locates an archive.
type archiveFlags struct {
	location string
	s3       s3store.Options
}

func (f *archiveFlags) register(command *cobra.Command, purpose string) {
	flags := command.Flags()
	flags.StringVar(&f.location, "archive", "", "`LOCATION`, a directory or s3://BUCKET[/PREFIX], "+purpose)
	flags.StringVar(&f.s3.Endpoint, "archive-endpoint", "", "`URL` of the S3-compatible server (default: $AWS_ENDPOINT_URL, or Amazon S3)")
	flags.StringVar(&f.s3.Addressing, "archive-addressing", "",
		"`STYLE` of S3 URLs: path, or virtual for the bucket in the host name (default: virtual for Amazon, Google and Alibaba, else path)")
	flags.BoolVar(&f.s3.UsesRole, "archive-iam-role", false, "take S3 credentials from the AWS web identity, container or instance role")
}

// openStore returns nil without --archive.
func (f *archiveFlags) openStore(command *cobra.Command) (archive.Store, error) {
	switch {
	case strings.HasPrefix(f.location, s3store.Scheme):
		return s3store.New(f.location, f.s3)
	case f.s3.Endpoint != "" || f.s3.Addressing != "" || f.s3.UsesRole || strings.Contains(f.location, "://"):
		return nil, errors.New("--archive must be s3://BUCKET[/PREFIX] if it is a URL, or with --archive-endpoint, --archive-addressing or --archive-iam-role")
	case f.location != "":
		return archive.Directory(f.location), nil
	case command.Flags().Changed("archive"):
		return nil, errNoArchive
	}
	return nil, nil
}

// openExistingStore is openStore for a reader, which refuses a directory that does not exist.
func (f *archiveFlags) openExistingStore(command *cobra.Command) (archive.Store, error) {
	store, err := f.openStore(command)
	if _, isDirectory := store.(archive.Directory); isDirectory {
		if _, err := os.Stat(f.location); err != nil {
			return nil, fmt.Errorf("--archive: %w", err)
		}
	}
	return store, err
}

// heightFlag is a decimal height. An integer flag would read a zero-padded one as octal.
type heightFlag uint64

func (h *heightFlag) String() string { return strconv.FormatUint(uint64(*h), 10) }

func (*heightFlag) Type() string { return "height" }

func (h *heightFlag) Set(text string) error {
	height, err := strconv.ParseUint(text, 10, 64)
	if err != nil || height == 0 || height > header.MaxHeight {
		return fmt.Errorf("not a positive decimal integer up to %d", header.MaxHeight)
	}
	*h = heightFlag(height)
	return nil
}

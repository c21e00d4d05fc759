package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/progress"
	"github.com/baltra/dasnet/internal/base/tomlfile"
)

type getFlags struct {
	networkFile, output string
	proofFile           string
	height, headerHash  string
	offset, length      tomlfile.Size
	hasLength           bool
	timeout             time.Duration
}

func newGetCommand() *cobra.Command {
	var options getFlags
	command := &cobra.Command{
		Use:   "get --network FILE --height H --output FILE",
		Short: "Read a verified block or byte range without the producer",
		Long: "Read a block or a byte range from storage nodes and relays, and verify it against its certified header.\n" +
			"The output file is written completely or not at all. Reads are not anonymous.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.hasLength = command.Flags().Changed("length")
			if isSameOutput(options.output, options.proofFile, command.OutOrStdout()) {
				return errors.New("--output and --proof must not name the same file or both be empty")
			}
			ctx, cancel := applyTimeoutFlag(command.Context(), options.timeout)
			defer cancel()
			data, proof, err := options.readData(ctx, progress.NewLine(command.ErrOrStderr()))
			if errors.Is(err, context.DeadlineExceeded) {
				return fmt.Errorf("read did not finish within --timeout %s: %w", options.timeout, err)
			}
			if err != nil {
				return err
			}
			if err := writeOutput(options.proofFile, proof, command.OutOrStdout()); err != nil {
				return err
			}
			return writeOutput(options.output, data, command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.networkFile, "network", "", "network `FILE` (required)")
	flags.StringVar(&options.height, "height", "", "height `H` of the block")
	flags.StringVar(&options.headerHash, "header-hash", "", "select the block by its header `HASH` instead of its height")
	flags.StringVarP(&options.output, "output", "o", "", "output `FILE`, or - for standard output (required without --proof)")
	flags.StringVar(&options.proofFile, "proof", "", "`FILE` for a proof of the range, which \"dasnet verify\" checks offline")
	flags.Var(&options.offset, "offset", "offset of the range in `BYTES`, such as 4096 or 64KiB")
	flags.Var(&options.length, "length", "length of the range in `BYTES`")
	flags.Lookup("length").DefValue = "to the end of the block"
	registerDurationFlag(command, &options.timeout, "timeout",
		"limit for the whole read; with 0 it continues while data arrives")
	command.MarkFlagsOneRequired("height", "header-hash")
	command.MarkFlagsMutuallyExclusive("height", "header-hash")
	command.MarkFlagsOneRequired("output", "proof")
	cobra.CheckErr(command.MarkFlagRequired("network"))
	return command
}

func (f getFlags) readData(ctx context.Context, line *progress.Line) (data, proof []byte, err error) {
	defer line.Clear()
	network, err := client.LoadNetwork(f.networkFile)
	if err != nil {
		return nil, nil, err
	}
	reader := client.NewReader(network, client.ReaderOptions{})
	defer reader.Close()
	line.SetText("looking up the header")
	certified, err := f.findHeader(ctx, reader)
	if err != nil {
		return nil, nil, err
	}
	line.SetText("height %d: downloading", certified.Header.Height)
	ctx = client.WithProgress(ctx, func(verifiedCount, requiredCount int) {
		line.SetText("height %d: verified %d of %d shards", certified.Header.Height, verifiedCount, requiredCount)
	})
	offset, length := int(f.offset), int(f.length)
	if !f.hasLength {
		length = max(0, certified.Header.Commitment.BlockLength-offset)
	}
	switch {
	case f.proofFile != "":
		if proof, err = reader.ProveRange(ctx, certified, offset, length); err != nil {
			return nil, nil, err
		}
		proven, err := client.VerifyRangeProof(network, proof)
		return proven.Data, proof, err
	case f.offset == 0 && !f.hasLength:
		data, err = reader.ReadBlock(ctx, certified.Header)
	default:
		data, err = reader.ReadRange(ctx, certified.Header, offset, length)
	}
	return data, nil, err
}

func (f getFlags) findHeader(ctx context.Context, reader *client.Reader) (client.CertifiedHeader, error) {
	if f.height != "" {
		// An integer flag would read a zero-padded height as octal.
		height, err := strconv.ParseUint(f.height, 10, 64)
		if err != nil {
			return client.CertifiedHeader{}, fmt.Errorf("--height %q is not a positive decimal integer", f.height)
		}
		return reader.FindByHeight(ctx, height)
	}
	hash, err := client.ParseHash(f.headerHash)
	if err != nil {
		return client.CertifiedHeader{}, fmt.Errorf("--header-hash: %w", err)
	}
	return reader.FindByHash(ctx, hash)
}

// isSameOutput reports whether two paths of writeOutput are equal, or lead to one file or pipe.
func isSameOutput(path, otherPath string, standardOutput io.Writer) bool {
	statOutput := func(path string) (os.FileInfo, error) {
		if file, isFile := standardOutput.(*os.File); isFile && path == "-" {
			return file.Stat()
		}
		return os.Stat(path)
	}
	info, err := statOutput(path)
	otherInfo, otherErr := statOutput(otherPath)
	directory, name := filepath.Split(path)
	if otherDirectory, otherName := filepath.Split(otherPath); err != nil && name == otherName && path != "-" && otherPath != "-" {
		info, err = os.Stat(directory + ".")
		otherInfo, otherErr = os.Stat(otherDirectory + ".")
	}
	return filepath.Clean(path) == filepath.Clean(otherPath) ||
		err == nil && otherErr == nil && os.SameFile(info, otherInfo) && info.Mode()&os.ModeCharDevice == 0
}

// writeOutput replaces a regular file atomically and keeps its permissions. It
// writes through a symbolic link, file descriptor, device or pipe instead of replacing it. An empty path discards data.
func writeOutput(path string, data []byte, standardOutput io.Writer) error {
	if path == "" {
		return nil
	}
	if path == "-" {
		_, err := standardOutput.Write(data)
		return err
	}
	descriptor, err := openDescriptor(path)
	if err != nil {
		return err
	}
	if descriptor != nil {
		_, err := descriptor.Write(data)
		return errors.Join(err, descriptor.Close())
	}
	if err := checkNotKeyFile(path); err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return atomicfile.Write(path, data, 0o644)
	}
	if !info.Mode().IsRegular() {
		return os.WriteFile(path, data, 0o644)
	}
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	return atomicfile.Write(target, data, info.Mode().Perm())
}

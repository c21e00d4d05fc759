package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/progress"
	"github.com/baltra/dasnet/internal/base/tomlfile"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/store/archive"
)

type getFlags struct {
	networkFile, output string
	proofFile           string
	height, headerHash  string
	offset, length      tomlfile.Size
	hasLength           bool
	timeout             time.Duration
	archive             archiveFlags
}

func newGetCommand() *cobra.Command {
	var options getFlags
	command := &cobra.Command{
		Use:   "get --network FILE --height H --output FILE",
		Short: "Read a verified block or byte range without the producer",
		Long: "Read a block or a byte range from storage nodes and relays, and verify it against its certified header.\n" +
			"With --archive it also reads blocks that are past retention, or while the servers are down.\n" +
			"The output file is written completely or not at all. Reads are not anonymous.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.hasLength = command.Flags().Changed("length")
			if isSameOutput(options.output, options.proofFile, command.OutOrStdout()) {
				return errors.New("--output and --proof must not name the same file or both be empty")
			}
			ctx, cancel := applyTimeoutFlag(command.Context(), options.timeout)
			defer cancel()
			store, err := options.archive.openExistingStore(command)
			if err != nil {
				return err
			}
			data, proof, err := options.readData(ctx, store, progress.NewLine(command.ErrOrStderr()))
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
	flags.StringVar(&options.headerHash, "header-hash", "", "select the block by its header `HASH` instead of its height, or among the blocks of that height")
	flags.StringVarP(&options.output, "output", "o", "", "output `FILE`, or - for standard output (required without --proof)")
	flags.StringVar(&options.proofFile, "proof", "", "`FILE` for a proof of the range, which \"dasnet verify\" checks offline")
	flags.Var(&options.offset, "offset", "offset of the range in `BYTES`, such as 4096 or 64KiB")
	flags.Var(&options.length, "length", "length of the range in `BYTES`")
	flags.Lookup("length").DefValue = "to the end of the block"
	registerDurationFlag(command, &options.timeout, "timeout",
		"limit for the whole read; with 0 it continues while data arrives")
	options.archive.register(command, "that supplies the block before the servers are asked for it")
	command.MarkFlagsOneRequired("height", "header-hash")
	command.MarkFlagsOneRequired("output", "proof")
	cobra.CheckErr(command.MarkFlagRequired("network"))
	return command
}

func (f getFlags) readData(ctx context.Context, store archive.Store, line *progress.Line) (data, proof []byte, err error) {
	defer line.Clear()
	network, err := client.LoadNetwork(f.networkFile)
	if err != nil {
		return nil, nil, err
	}
	selected, err := f.parseBlockID()
	if err != nil {
		return nil, nil, err
	}
	line.SetText("looking up the header")
	chain := epoch.NewTracker(network)
	if store != nil {
		_ = archive.New(store, chain).LoadLinks(ctx) // The read of a block reports the failure, if it needs a link.
	}
	reader := client.NewReader(chain.Get().ExportRoot(), client.ReaderOptions{})
	defer reader.Close()
	if store == nil {
		return f.readFromServers(ctx, reader, selected, line)
	}
	block, archiveErr := readArchivedBlock(ctx, archive.New(store, chain), reader, selected)
	if archiveErr == nil {
		return f.selectRange(chain.Get(), block)
	}
	if data, proof, err = f.readFromServers(ctx, reader, selected, line); err != nil {
		err = fmt.Errorf("the archive: %w; the servers: %w", archiveErr, err)
	}
	return data, proof, err
}

// parseBlockID leaves zero what the flags omit.
func (f getFlags) parseBlockID() (id altda.BlockID, err error) {
	if f.height != "" || f.headerHash == "" {
		if err := (*heightFlag)(&id.Height).Set(f.height); err != nil {
			return id, fmt.Errorf("--height %q is %w", f.height, err)
		}
	}
	if f.headerHash != "" {
		if id.Hash, err = client.ParseHash(f.headerHash); err != nil {
			return id, fmt.Errorf("--header-hash: %w", err)
		}
	}
	return id, nil
}

func (f getFlags) getRange(blockLength int) (offset, length int) {
	if !f.hasLength {
		return int(f.offset), max(0, blockLength-int(f.offset))
	}
	return int(f.offset), int(f.length)
}

func (f getFlags) readFromServers(
	ctx context.Context, reader *client.Reader, selected altda.BlockID, line *progress.Line,
) (data, proof []byte, err error) {
	certified, err := findHeader(ctx, reader, selected)
	if err != nil {
		return nil, nil, err
	}
	line.SetText("height %d: downloading", certified.Header.Height)
	ctx = client.WithProgress(ctx, func(verifiedCount, requiredCount int) {
		line.SetText("height %d: verified %d of %d shards", certified.Header.Height, verifiedCount, requiredCount)
	})
	offset, length := f.getRange(certified.Header.Commitment.BlockLength)
	switch {
	case f.proofFile != "":
		if proof, err = reader.ProveRange(ctx, certified, offset, length); err != nil {
			return nil, nil, err
		}
		proven, err := client.VerifyRangeProof(reader.GetNetwork(), proof)
		return proven.Data, proof, err
	case f.offset == 0 && !f.hasLength:
		data, err = reader.ReadBlock(ctx, certified.Header)
	default:
		data, err = reader.ReadRange(ctx, certified.Header, offset, length)
	}
	return data, nil, err
}

func findHeader(ctx context.Context, reader *client.Reader, selected altda.BlockID) (client.CertifiedHeader, error) {
	if selected.Hash == (client.Hash{}) && selected.Height != 0 {
		return reader.FindByHeight(ctx, selected.Height)
	}
	certified, err := reader.FindByHash(ctx, selected.Hash)
	if err == nil && selected.Height != 0 && certified.Header.Height != selected.Height {
		err = fmt.Errorf("header %s has height %d, expected %d", selected.Hash, certified.Header.Height, selected.Height)
	}
	return certified, err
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

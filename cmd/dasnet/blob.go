package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/tomlfile"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/store/archive"
)

// blobFlags are those of "blob get" and "blob follow".
type blobFlags struct {
	networkFile, namespace, gatewayURL, outputDirectory string
}

func (f *blobFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.networkFile, "network", "", "network `FILE` (required)")
	flags.StringVar(&f.namespace, "namespace", "", "the `NAMESPACE` to read (required)")
	flags.StringVar(&f.gatewayURL, "gateway", "", "read through the gateway at `URL` instead of from the servers, and verify its replies")
	flags.StringVar(&f.outputDirectory, "output-dir", "", "write each blob to a file in `DIRECTORY`, and print one JSON line per file")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("network"), command.MarkFlagRequired("namespace")))
}

func (f *blobFlags) loadNetwork() (*client.Network, error) {
	if err := client.CheckNamespace(f.namespace); err != nil {
		return nil, err
	}
	return client.LoadNetwork(f.networkFile)
}

// printBlobs names each file by height and offset, so the names sort in the order of the namespace.
func (f *blobFlags) printBlobs(command *cobra.Command, list client.BlobList) error {
	if list.IsIndexMalformed {
		command.PrintErrf("dasnet: height %d has a malformed index, and so no blobs\n", list.Height)
	}
	if f.outputDirectory == "" {
		_, err := command.OutOrStdout().Write(append(list.EncodeJSON(), '\n'))
		return err
	}
	encoder := json.NewEncoder(command.OutOrStdout())
	if err := os.MkdirAll(f.outputDirectory, 0o755); err != nil {
		return err
	}
	for _, blob := range list.Blobs {
		path := filepath.Join(f.outputDirectory, fmt.Sprintf("%016d-%08d.blob", list.Height, blob.Offset))
		if err := atomicfile.Write(path, blob.Data, 0o644); err != nil {
			return err
		}
		if err := encoder.Encode(map[string]any{"height": list.Height, "offset": blob.Offset, "length": blob.Length, "file": path}); err != nil {
			return err
		}
	}
	return nil
}

func newBlobCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "blob",
		Short: "Read, follow and verify the blobs of a namespace",
		Long:  "Read the blobs that \"dasnet submit --namespace\" adds. Every result is verified to be complete. Reads are not anonymous.",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(makeInterruptible(newBlobGetCommand()), makeInterruptible(newBlobFollowCommand()), makeInterruptible(newBlobVerifyCommand()))
	return command
}

func newBlobGetCommand() *cobra.Command {
	var options blobFlags
	var selection getFlags
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "get --network FILE --namespace NAMESPACE --height H",
		Short: "Print all blobs of a namespace in one block, with their proof, as JSON",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			network, err := options.loadNetwork()
			if err != nil {
				return err
			}
			selected, err := selection.parseBlockID()
			if err != nil {
				return err
			}
			store, err := selection.archive.openExistingStore(command)
			if err != nil {
				return err
			}
			ctx, cancel := applyTimeoutFlag(command.Context(), timeout)
			defer cancel()
			list, err := options.readBlobs(ctx, network, store, selected)
			if errors.Is(err, context.DeadlineExceeded) && ctx.Err() != nil {
				return fmt.Errorf("read did not finish within --timeout %s: %w", timeout, err)
			} else if err != nil {
				return err
			}
			return options.printBlobs(command, list)
		},
	}
	options.register(command)
	command.Flags().StringVar(&selection.height, "height", "", "height `H` of the block (required)")
	command.Flags().StringVar(&selection.headerHash, "header-hash", "", "require the block with this header `HASH`")
	registerDurationFlag(command, &timeout, "timeout", "limit for the whole read; with 0 it continues while data arrives")
	selection.archive.register(command, "that supplies the block before the servers are asked for it")
	command.MarkFlagsMutuallyExclusive("gateway", "archive")
	cobra.CheckErr(command.MarkFlagRequired("height"))
	return command
}

func (f *blobFlags) readBlobs(ctx context.Context, network *client.Network, store archive.Store, selected altda.BlockID) (client.BlobList, error) {
	if f.gatewayURL != "" {
		gateway, err := client.NewGatewayReader(network, f.gatewayURL, client.GatewayOptions{})
		if err != nil {
			return client.BlobList{}, err
		} else if selected.Hash == (client.Hash{}) {
			return gateway.GetBlobs(ctx, selected.Height, f.namespace)
		}
		return gateway.GetBlobsByHash(ctx, selected.Height, selected.Hash, f.namespace)
	}
	chain := epoch.NewTracker(network)
	if store != nil {
		_ = archive.New(store, chain).LoadLinks(ctx) // The read of a block reports the failure, if it needs a link.
	}
	reader := client.NewReader(chain.Get().ExportRoot(), client.ReaderOptions{})
	defer reader.Close()
	var archiveErr error
	if store != nil {
		var block archive.Block
		if block, archiveErr = readArchivedBlock(ctx, archive.New(store, chain), reader, selected); archiveErr == nil {
			return client.ExtractBlobs(chain.Get().ExportRoot(), convertArchivedBlock(chain.Get(), block), f.namespace)
		}
	}
	var list client.BlobList
	certified, err := findHeader(ctx, reader, selected)
	if err == nil {
		list, err = reader.ReadBlobs(ctx, certified, f.namespace)
	}
	if err != nil && archiveErr != nil {
		err = fmt.Errorf("the archive: %w; the servers: %w", archiveErr, err)
	}
	return list, err
}

func newBlobFollowCommand() *cobra.Command {
	var options blobFlags
	var firstHeight, lastHeight heightFlag
	command := &cobra.Command{
		Use:   "follow --network FILE --namespace NAMESPACE --from H",
		Short: "Print the blobs of a namespace in order, one JSON line per block that has any",
		Long: "Print the blobs of a namespace from height H on, and wait for new blocks, also through outages.\n" +
			"The command reports an unused height and continues. It fails at a height that it cannot read, such as a pruned one.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			network, err := options.loadNetwork()
			if err != nil {
				return err
			}
			if lastHeight != 0 && lastHeight < firstHeight {
				return fmt.Errorf("--to %d is below --from %d", lastHeight, firstHeight)
			}
			if options.gatewayURL == "" {
				reader := client.NewReader(network, client.ReaderOptions{})
				defer reader.Close()
				return options.printSequence(command, reader.FollowBlobs(command.Context(), uint64(firstHeight), options.namespace), uint64(lastHeight))
			}
			gateway, err := client.NewGatewayReader(network, options.gatewayURL, client.GatewayOptions{})
			if err != nil {
				return err
			}
			return options.printSequence(command, gateway.FollowBlobs(command.Context(), uint64(firstHeight), options.namespace), uint64(lastHeight))
		},
	}
	options.register(command)
	command.Flags().Var(&firstHeight, "from", "first height `H` (required)")
	command.Flags().Var(&lastHeight, "to", "exit after height `H`")
	command.Flags().Lookup("from").DefValue, command.Flags().Lookup("to").DefValue = "", "never"
	cobra.CheckErr(command.MarkFlagRequired("from"))
	return command
}

// printSequence takes 0 for no last height, and then returns nil when it is interrupted.
func (f *blobFlags) printSequence(command *cobra.Command, lists iter.Seq2[client.BlobList, error], lastHeight uint64) error {
	for list, err := range lists {
		switch isUnused := errors.Is(err, client.ErrNotCertified) || errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrPruned); {
		case command.Context().Err() != nil && lastHeight == 0:
			return nil
		case isUnused:
			command.PrintErrf("dasnet: skipping height %d, which has no certified block\n", list.Height)
		case err != nil:
			return err
		case len(list.Blobs) > 0 || list.IsIndexMalformed:
			if err := f.printBlobs(command, list); err != nil {
				return err
			}
		}
		if list.Height == lastHeight {
			break
		}
	}
	return nil
}

func newBlobVerifyCommand() *cobra.Command {
	var networkFile string
	command := &cobra.Command{
		Use:   "verify --network FILE JSON",
		Short: "Check offline that each list of blobs in a file is exact and complete",
		Long: "Check the output of \"dasnet blob get\" or \"dasnet blob follow\", or a gateway's reply, and print what each list proves.\n" +
			"JSON may be - for standard input. No server is contacted.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			network, err := client.LoadNetwork(networkFile)
			if err != nil {
				return err
			}
			input, _, err := openBlockFile(paths[0])
			if err != nil {
				return err
			}
			defer input.Close()
			return verifyBlobLists(network, input, command.OutOrStdout())
		},
	}
	command.Flags().StringVar(&networkFile, "network", "", "network `FILE` (required)")
	cobra.CheckErr(command.MarkFlagRequired("network"))
	return command
}

func verifyBlobLists(network *client.Network, input io.Reader, output io.Writer) error {
	limited := &io.LimitedReader{R: tomlfile.NewTextReader(input)} // PowerShell redirects output as UTF-16.
	decoder := json.NewDecoder(limited)
	for number := 1; ; number++ {
		var list client.BlobList
		limited.N = client.MaxBlobListSize
		err := decoder.Decode(&list)
		if limited.N == 0 {
			return fmt.Errorf("list %d exceeds the limit of %d bytes", number, client.MaxBlobListSize)
		} else if errors.Is(err, io.EOF) && number > 1 {
			return nil
		} else if err == nil {
			_, err = client.VerifyBlobs(network, list)
		}
		if err != nil {
			return fmt.Errorf("list %d: %w", number, err)
		}
		summary := map[string]any{"height": list.Height, "header_hash": list.HeaderHash, "namespace": list.Namespace, "blob_count": len(list.Blobs)}
		if err := json.NewEncoder(output).Encode(summary); err != nil {
			return err
		}
	}
}

package main

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/base/progress"
	"github.com/baltra/dasnet/internal/node/producer"
)

func newSubmitCommand() *cobra.Command {
	var producerURLs []string
	var tokenFile, idempotencyKey, namespace string
	var timeout time.Duration
	var allowPlaintextToken bool
	command := &cobra.Command{
		Use:   "submit --producer URL FILE",
		Short: "Submit a block or a blob and print its height and header hash once it is certified",
		Long: "Submit FILE, or standard input if FILE is -, as one block, or with --namespace as a blob in a shared block.\n" +
			"Print the producer's JSON reply once the block is certified.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			isBlob := command.Flags().Changed("namespace")
			if err := client.CheckNamespace(namespace); isBlob && err != nil {
				return err
			}
			token, err := producer.LoadToken(tokenFile)
			if err != nil {
				return err
			}
			submitter, err := client.NewSubmitter(producerURLs[0], client.SubmitterOptions{StandbyURLs: producerURLs[1:], Token: token, AllowPlaintextToken: allowPlaintextToken})
			if errors.Is(err, client.ErrPlaintextToken) {
				return fmt.Errorf("%w: use an https URL, or add --allow-plaintext-token on a trusted network", client.ErrPlaintextToken)
			} else if err != nil {
				return err
			}
			file, length, err := openBlockFile(arguments[0])
			if err != nil {
				return err
			}
			defer file.Close()
			key := cmp.Or(idempotencyKey, rand.Text())
			ctx, cancel := applyTimeoutFlag(client.WithIdempotencyKey(command.Context(), key), timeout)
			defer cancel()
			line := progress.NewLine(command.ErrOrStderr())
			body := copyToPipe(line.TrackUpload(file, "waiting for the certificate"))
			var receipt client.Receipt
			if isBlob {
				receipt, err = submitter.SubmitBlobStream(ctx, namespace, body, length)
			} else {
				receipt, err = submitter.SubmitStream(ctx, body, length)
			}
			line.Clear()
			if err == nil {
				err = json.NewEncoder(command.OutOrStdout()).Encode(receipt)
			}
			if isOutcomeUnknown(err) {
				return fmt.Errorf("%w\nto retry without adding the block twice, add --idempotency-key %q", err, key)
			}
			return err
		},
	}
	command.Flags().StringArrayVar(&producerURLs, "producer", nil, "`URL` of the producer's HTTP API (required); repeat it for each standby")
	command.Flags().StringVar(&namespace, "namespace", "", "submit a blob to this `NAMESPACE` instead of a whole block")
	registerDurationFlag(command, &timeout, "timeout",
		"limit for the upload and the certification together; with 0, only 2m without progress end it")
	command.Flags().StringVar(&idempotencyKey, "idempotency-key", "",
		"`KEY` under which repeated submissions get the first receipt (default: random)")
	command.Flags().BoolVar(&allowPlaintextToken, "allow-plaintext-token", false, "send the token to another host over http, without TLS")
	registerTokenFileFlag(command, &tokenFile)
	cobra.CheckErr(command.MarkFlagRequired("producer"))
	return command
}

// copyToPipe returns a reader of source whose Close ends a blocked Read, which closing standard input does not.
func copyToPipe(source io.Reader) *io.PipeReader {
	reader, writer := io.Pipe()
	go func() {
		// The empty write waits for the first Read, so a refused connection leaves source whole for a retry.
		_, err := writer.Write(nil)
		if err == nil {
			_, err = io.Copy(writer, source)
		}
		_ = writer.CloseWithError(err)
	}()
	return reader
}

// isOutcomeUnknown reports whether the producer may have accepted the block despite err.
func isOutcomeUnknown(err error) bool {
	if refusal, isRefusal := errors.AsType[*client.SubmitError](err); isRefusal {
		return !slices.Contains([]int{
			http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden,
			http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity, http.StatusTooManyRequests,
		}, refusal.StatusCode)
	}
	return err != nil
}

// openBlockFile opens path, or standard input for "-". length is -1 if it is unknown.
func openBlockFile(path string) (reader io.ReadCloser, length int64, err error) {
	if path == "-" {
		return io.NopCloser(os.Stdin), -1, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, 0, err
	}
	switch info, err := file.Stat(); {
	case err != nil:
		return nil, 0, errors.Join(err, file.Close())
	case info.IsDir():
		return nil, 0, errors.Join(fmt.Errorf("%s is a directory, expected a file", path), file.Close())
	case info.Mode().IsRegular():
		return file, info.Size(), nil
	default:
		return file, -1, nil
	}
}

package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/base/progress"
	"github.com/baltra/dasnet/internal/node/producer"
)

func newSubmitCommand() *cobra.Command {
	var producerURL, tokenFile, idempotencyKey string
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "submit --producer URL FILE",
		Short: "Submit a block and print its height and header hash once it is certified",
		Long:  "Submit FILE, or standard input if FILE is -, as one block. Print the producer's JSON reply once the block is certified.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			token, err := producer.LoadToken(tokenFile)
			if err != nil {
				return err
			}
			submitter, err := client.NewSubmitter(producerURL, client.SubmitterOptions{Token: token})
			if err != nil {
				return err
			}
			key := cmp.Or(idempotencyKey, rand.Text())
			ctx, cancel := applyTimeoutFlag(client.WithIdempotencyKey(command.Context(), key), timeout)
			defer cancel()
			line := progress.NewLine(command.ErrOrStderr())
			receipt, err := submitFile(ctx, submitter, arguments[0], line)
			if isOutcomeUnknown(err) {
				return fmt.Errorf("%w\nto retry without adding the block twice, add --idempotency-key %q", err, key)
			}
			if err != nil {
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(receipt)
		},
	}
	command.Flags().StringVar(&producerURL, "producer", "", "`URL` of the producer's HTTP API (required)")
	registerDurationFlag(command, &timeout, "timeout",
		"limit for the upload and the certification together; with 0, only 2m without progress end it")
	command.Flags().StringVar(&idempotencyKey, "idempotency-key", "",
		"`KEY` under which repeated submissions get the first receipt (default: random)")
	registerTokenFileFlag(command, &tokenFile)
	cobra.CheckErr(command.MarkFlagRequired("producer"))
	return command
}

// isOutcomeUnknown reports whether the producer may have accepted the block despite err.
func isOutcomeUnknown(err error) bool {
	if refusal, isRefusal := errors.AsType[*client.SubmitError](err); isRefusal {
		return refusal.StatusCode >= http.StatusInternalServerError
	}
	_, isTransportError := errors.AsType[*url.Error](err)
	return isTransportError
}

func submitFile(ctx context.Context, submitter *client.Submitter, path string, line *progress.Line) (receipt client.Receipt, err error) {
	defer line.Clear()
	file, length := os.Stdin, int64(-1)
	if path != "-" {
		if file, err = os.Open(path); err != nil {
			return receipt, err
		}
		defer file.Close()
		switch info, err := file.Stat(); {
		case err != nil:
			return receipt, err
		case info.IsDir():
			return receipt, fmt.Errorf("%s is a directory, expected a file", path)
		case info.Mode().IsRegular():
			length = info.Size()
		}
	}
	return submitter.SubmitStream(ctx, line.TrackUpload(file, "waiting for the certificate"), length)
}

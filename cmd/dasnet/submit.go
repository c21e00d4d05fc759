package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/base/progress"
	"github.com/baltra/dasnet/internal/node/producer"
)

func newSubmitCommand() *cobra.Command {
	var producerURL, tokenFile string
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
			ctx, cancel := context.WithTimeoutCause(command.Context(), timeout, fmt.Errorf("no reply within --timeout %s", timeout))
			defer cancel()
			receipt, err := submitFile(ctx, submitter, arguments[0], progress.NewLine(command.ErrOrStderr()))
			if err != nil {
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(receipt)
		},
	}
	command.Flags().StringVar(&producerURL, "producer", "", "`URL` of the producer's HTTP API (required)")
	command.Flags().DurationVar(&timeout, "timeout", 2*time.Minute, "limit for the upload and the certification together")
	registerTokenFileFlag(command, &tokenFile)
	cobra.CheckErr(command.MarkFlagRequired("producer"))
	return command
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

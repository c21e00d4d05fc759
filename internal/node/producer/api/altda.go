package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/node/producer/packer"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/blob"
	"github.com/baltra/dasnet/internal/protocol/header"
)

// operatorFrameNamespace holds the frames that have no tenant.
const operatorFrameNamespace = "alt-da"

// handlePut packs a frame, and answers with the Alt-DA commitment to its range, which needs its block's joint certificate.
// The operator's frame becomes a raw block if it leaves no room for an index.
func (s *server) handlePut(writer http.ResponseWriter, request *http.Request, caller *tenant) (packer.Receipt, error) {
	request = request.WithContext(request.Context()) // The server needs the original Body.
	request.Body = io.NopCloser(altda.RefuseOversizedFrame(request.Body))
	var certified header.Header
	var joint header.Certificate
	prepareReply := func(ctx context.Context, blockHeader header.Header) (err error) {
		certified = blockHeader
		joint, err = s.waitForJointCertificate(ctx, blockHeader)
		return err
	}
	// op-batcher ignores Retry-After, so its requests wait for the quota.
	submission := blobRequest{Submission: packer.Submission{PrepareReply: prepareReply}, caller: caller, maxQuotaDelay: s.certifyTimeout / 2}
	if caller != nil {
		submission.Namespace = caller.Namespaces[0]
		submission.maxLength = blob.GetMaxLength(submission.Namespace, s.sequencer.GetNetwork().MaxBlockSize)
	} else {
		submission.Namespace, submission.maxLength = operatorFrameNamespace, s.sequencer.GetNetwork().MaxBlockSize
		submission.submitOversized = func(data []byte) (packer.Receipt, error) {
			request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(data)), int64(len(data))
			return s.submitRequest(writer, request, prepareReply)
		}
	}
	receipt, err := s.submitBlob(writer, request, submission)
	if errors.Is(err, altda.ErrFrameTooLong) {
		return receipt, fmt.Errorf("%w: %w", blocklog.ErrTooLarge, altda.ErrFrameTooLong)
	} else if err != nil {
		return receipt, err
	}
	chain, _ := s.host.Chain.Get()
	approvals := chain.ListApprovals(certified.Epoch)
	commitment := altda.Encode(certified, joint, approvals...)
	if receipt.Length > 0 {
		commitment = altda.EncodeRange(certified, joint, receipt.Offset, receipt.Length, approvals...)
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	_, _ = writer.Write(commitment)
	return receipt, nil
}

// waitForJointCertificate lets the frames of a block share one poll, which another one continues if its request ends.
func (s *server) waitForJointCertificate(ctx context.Context, certified header.Header) (header.Certificate, error) {
	poll := func() (any, error) { return s.sequencer.WaitForJointCertificate(ctx, certified) }
	for ctx.Err() == nil {
		select {
		case result := <-s.jointPolls.DoChan(certified.Hash().String(), poll):
			if result.Err == nil {
				return result.Val.(header.Certificate), nil
			}
		case <-ctx.Done():
		}
	}
	return nil, fmt.Errorf("%w: height %d needs %s, and submitting the same bytes again joins it",
		errRelayTimeout, certified.Height, s.sequencer.DescribeRelayQuorum(certified))
}

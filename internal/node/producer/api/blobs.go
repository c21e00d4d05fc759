package api

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/node/producer/packer"
	"github.com/baltra/dasnet/internal/protocol/blob"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/service"
)

// blobRequest is a submission to the packer.
type blobRequest struct {
	packer.Submission
	caller *tenant
	// maxLength bounds the body.
	maxLength int
	// maxQuotaDelay is how long the request waits for the caller's quota instead of being refused.
	maxQuotaDelay time.Duration
	// submitOversized, if set, takes a body that is too large for a blob.
	submitOversized func(data []byte) (packer.Receipt, error)
}

func (s *server) handleBlob(writer http.ResponseWriter, request *http.Request, caller *tenant) (packer.Receipt, error) {
	namespace := request.PathValue("namespace")
	if err := blob.CheckNamespace(namespace); err != nil {
		return packer.Receipt{}, fmt.Errorf("%w: %w", errInvalid, err)
	}
	if caller != nil && !slices.Contains(caller.Namespaces, namespace) {
		return packer.Receipt{}, fmt.Errorf("%w: namespace %q is not among those of tenant %q, %q", errNotPermitted, namespace, caller.Name, caller.Namespaces)
	}
	receipt, err := s.submitBlob(writer, request, blobRequest{
		Submission: packer.Submission{Namespace: namespace}, caller: caller, maxLength: blob.GetMaxLength(namespace, s.sequencer.GetNetwork().MaxBlockSize),
	})
	if err == nil {
		service.WriteJSON(writer, http.StatusOK, receipt)
	}
	return receipt, err
}

// submitBlob charges the caller's quota only for the bytes that it adds to a block.
func (s *server) submitBlob(writer http.ResponseWriter, request *http.Request, submission blobRequest) (_ packer.Receipt, err error) {
	ctx := request.Context()
	if submission.Key, err = parseIdempotencyKey(request.Header, func(header.KeyDigest) bool { return false }); err != nil {
		return packer.Receipt{}, err
	}
	if err := s.sequencer.CheckStandby(); err != nil {
		return packer.Receipt{}, err
	}
	charge := quotaCharge{tenant: submission.caller, isRetry: s.packer.HasKey(submission.Namespace, submission.Key), maxDelay: submission.maxQuotaDelay}
	addedLength := 0
	defer func() { charge.settleAt(addedLength) }()
	if request.ContentLength > 0 && request.ContentLength <= int64(submission.maxLength) {
		if err := charge.raiseTo(ctx, int(request.ContentLength)); err != nil {
			return packer.Receipt{}, err
		}
	}
	upload, err := s.packer.Receive(s.access.getQueueName(submission.Namespace), getSource(writer, request), submission.maxLength)
	if err != nil {
		return packer.Receipt{}, err
	}
	length := len(upload.Data())
	if submission.submitOversized != nil && length > blob.GetMaxLength(submission.Namespace, s.sequencer.GetNetwork().MaxBlockSize) {
		defer upload.Release()
		return submission.submitOversized(upload.Data())
	}
	if err := charge.raiseTo(ctx, length); err != nil {
		upload.Release()
		return packer.Receipt{}, err
	}
	result, err := s.packer.Submit(ctx, upload, submission.Submission)
	if result.Block != nil {
		s.recordBlock(writer, result.Block, result.SealedAt)
	}
	if result.IsAdded {
		addedLength = length
		s.countBlob(submission.caller, length)
	}
	return result.Receipt, err
}

func (s *server) countBlob(caller *tenant, length int) {
	name := "" // The namespaces of the operator are not bounded in number.
	if caller != nil {
		name = caller.Name
	}
	s.blobCounts.WithLabelValues(name).Inc()
	s.blobBytes.WithLabelValues(name).Add(float64(length))
}

func getSource(writer http.ResponseWriter, request *http.Request) blocklog.Source {
	return blocklog.Source{Body: request.Body, DeclaredLength: request.ContentLength, SetReadDeadline: http.NewResponseController(writer).SetReadDeadline}
}

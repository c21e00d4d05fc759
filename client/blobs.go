package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/baltra/dasnet/internal/protocol/blob"
	"github.com/baltra/dasnet/internal/protocol/rangeproof"
	"github.com/baltra/dasnet/internal/retrieval"
)

type (
	// Blob is one submission to a namespace: its Data, and its Offset and Length in its block.
	Blob = blob.Blob
	// BlobList holds all Blobs of a Namespace in the block with Height and HeaderHash, in order, and a Proof of that.
	// Its JSON form is a gateway's reply, and [VerifyBlobs] checks it offline. IsIndexMalformed means that the
	// producer wrote an invalid index, so that the block has no blobs for any reader.
	BlobList = blob.List
)

// CheckNamespace returns an error unless namespace has 1 to 32 of the characters a-z, 0-9 and -.
func CheckNamespace(namespace string) error { return blob.CheckNamespace(namespace) }

// SubmitBlob is like [Submitter.Submit], but the producer packs data into a block that it may share with other
// blobs and namespaces. The blobs of a namespace keep the order in which their uploads end.
func (s *Submitter) SubmitBlob(ctx context.Context, namespace string, data []byte) (Receipt, error) {
	if err := CheckNamespace(namespace); err != nil {
		return Receipt{}, err
	}
	return s.postBytes(ctx, "/blobs/"+namespace, data)
}

// SubmitBlobStream is to [Submitter.SubmitBlob] what [Submitter.SubmitStream] is to Submit.
func (s *Submitter) SubmitBlobStream(ctx context.Context, namespace string, body io.Reader, length int64) (Receipt, error) {
	if err := CheckNamespace(namespace); err != nil {
		if closer, isCloser := body.(io.Closer); isCloser {
			_ = closer.Close()
		}
		return Receipt{}, err
	}
	return s.postStream(ctx, "/blobs/"+namespace, body, length)
}

// GetBlobs returns all blobs of namespace in the certified block at height. A raw block has none.
func (r *Reader) GetBlobs(ctx context.Context, height uint64, namespace string) (BlobList, error) {
	if err := CheckNamespace(namespace); err != nil {
		return BlobList{}, err
	}
	certified, err := r.FindByHeight(ctx, height)
	if err != nil {
		return BlobList{}, err
	}
	return r.fetchBlobs(ctx, certified, namespace)
}

// ReadBlobs is [Reader.GetBlobs] for a known header. Like [Reader.ReadRange], it downloads little more than the block's index and the blobs.
func (r *Reader) ReadBlobs(ctx context.Context, certified CertifiedHeader, namespace string) (BlobList, error) {
	if err := errors.Join(CheckNamespace(namespace), r.verifyInEpoch(ctx, certified.Header, certified.verifyProvenInEpoch)); err != nil {
		return BlobList{}, err
	}
	return r.fetchBlobs(ctx, certified, namespace)
}

func (r *Reader) fetchBlobs(ctx context.Context, certified CertifiedHeader, namespace string) (BlobList, error) {
	return readBlobs(certified, namespace, func(offset, length int) ([]byte, error) {
		return convertFraudError(r.fetcher.FetchProvenRange(ctx, certified.Header, offset, length))
	})
}

// ExtractBlobs is [Reader.ReadBlobs] for a block that the caller has, so it also works after retention.
func ExtractBlobs(network *Network, block Block, namespace string) (BlobList, error) {
	if err := errors.Join(CheckNamespace(namespace), verifyProvenHeader(network, block.CertifiedHeader)); err != nil {
		return BlobList{}, err
	}
	extended, err := block.Header.Commitment.Extend(block.Data)
	if err != nil {
		return BlobList{}, err
	}
	defer extended.Release()
	return readBlobs(block.CertifiedHeader, namespace, func(offset, length int) ([]byte, error) {
		return rangeproof.ProveWithRoots(extended.Geometry(), extended.RootList(), block.Data, offset, length)
	})
}

func readBlobs(certified CertifiedHeader, namespace string, prove retrieval.RangeProver) (BlobList, error) {
	index, err := retrieval.ReadIndex(certified.Header, prove)
	if err != nil {
		return BlobList{}, err
	}
	return index.ReadBlobs(retrieval.Entry(certified), namespace, prove)
}

// VerifyBlobs checks offline that list has exactly the blobs of list.Namespace in a certified block, and returns that
// block's header. The caller compares list.Height and list.Namespace with those that it expects.
func VerifyBlobs(network *Network, list BlobList) (CertifiedHeader, error) {
	return verifyBlobs(list, func(certified CertifiedHeader) error { return verifyProvenHeader(network, certified) })
}

func verifyBlobs(list BlobList, verifyHeader func(CertifiedHeader) error) (CertifiedHeader, error) {
	certified, err := retrieval.VerifyBlobs(list, func(entry retrieval.Entry) error { return verifyHeader(CertifiedHeader(entry)) })
	if err != nil {
		return CertifiedHeader{}, fmt.Errorf("invalid list of blobs: %w", err)
	}
	return CertifiedHeader(certified), nil
}

// FollowBlobs yields one result for each height from firstHeight on, in order, also if namespace has no blob there. It waits
// for new blocks and through outages. Its errors are those of [Reader.Follow], with a BlobList in which only Height is set.
func (r *Reader) FollowBlobs(ctx context.Context, firstHeight uint64, namespace string) iter.Seq2[BlobList, error] {
	if err := CheckNamespace(namespace); err != nil {
		return func(yield func(BlobList, error) bool) { yield(BlobList{}, err) }
	}
	return readAhead(ctx, func(ctx context.Context, start func(blobRead) bool) {
		for certified, followErr := range r.Follow(ctx, firstHeight) {
			if !start(blobRead{certified.Header.Height, func() (BlobList, error) {
				if followErr != nil {
					return BlobList{}, followErr
				}
				return retryRead(ctx, func() (BlobList, error) { return r.fetchFollowedBlobs(ctx, certified, namespace) })
			}}) {
				return
			}
		}
	})
}

// fetchFollowedBlobs returns ErrPruned for a block whose retention has ended since its header was listed.
func (r *Reader) fetchFollowedBlobs(ctx context.Context, certified CertifiedHeader, namespace string) (BlobList, error) {
	list, err := r.fetchBlobs(ctx, certified, namespace)
	if errors.Is(err, ErrUnavailable) {
		if _, lookupErr := r.FindByHeight(ctx, certified.Header.Height); errors.Is(lookupErr, ErrPruned) {
			return BlobList{}, lookupErr
		}
	}
	return list, err
}

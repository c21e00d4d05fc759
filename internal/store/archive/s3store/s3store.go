// Package s3store implements archive.Store on a bucket of an S3-compatible server.
package s3store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/store/archive"
)

const (
	// Scheme starts the location of a bucket.
	Scheme = "s3://"

	defaultEndpoint = "https://s3.amazonaws.com"
	// responseTimeout bounds the dial and a read's wait for response headers, so that it
	// falls back to the network soon if the server is unreachable.
	responseTimeout = 5 * time.Second
	// defaultIdleTimeout ends a transfer that moves no byte, because its caller holds memory that other reads wait for.
	defaultIdleTimeout = 10 * time.Second
	// An upload shows no progress while socket buffers and proxies pass on up to maxBufferedBytes, at minUploadRate bytes per second.
	maxBufferedBytes = 1 << 20
	minUploadRate    = 32 << 10
)

var errIdle = errors.New("the transfer made no progress")

// Store holds the objects below a prefix of a bucket.
type Store struct {
	client         *minio.Core
	bucket, prefix string
	idleTimeout    time.Duration
}

// New returns the Store at location, "s3://BUCKET[/PREFIX]". It takes the credentials, the region
// and the default of endpoint from the AWS environment variables. Without credentials it is anonymous.
func New(location, endpoint string) (*Store, error) {
	bucket, prefix, _ := strings.Cut(strings.TrimPrefix(location, Scheme), "/")
	if err := s3utils.CheckValidBucketName(bucket); err != nil {
		return nil, fmt.Errorf("invalid location, expected s3://BUCKET[/PREFIX]: %w", err)
	}
	server, err := url.Parse(cmp.Or(endpoint, os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), defaultEndpoint))
	if err != nil || server.Scheme != "http" && server.Scheme != "https" || server.User != nil || strings.Trim(server.Path, "/") != "" {
		return nil, errors.New("invalid S3 endpoint, expected http://HOST[:PORT] or https://HOST[:PORT]")
	}
	isSecure := server.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	transport.DialContext = (&net.Dialer{Timeout: responseTimeout}).DialContext
	client, err := minio.NewCore(server.Host, &minio.Options{
		Creds:      credentials.NewEnvAWS(),
		Region:     cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		Secure:     isSecure,
		Transport:  transport,
		MaxRetries: 1, // One attempt, because every caller retries.
	})
	if err != nil {
		return nil, fmt.Errorf("invalid S3 endpoint: %w", err)
	}
	return &Store{client, bucket, strings.Trim(prefix, "/"), defaultIdleTimeout}, nil
}

// OpenObject implements archive.Store.
func (s *Store) OpenObject(ctx context.Context, key string) (io.ReadCloser, error) {
	ctx, recordProgress, cancel := timing.WithIdleTimeout(ctx, s.idleTimeout, errIdle)
	responseTimer := time.AfterFunc(responseTimeout, cancel)
	object, _, _, err := s.client.GetObject(ctx, s.bucket, path.Join(s.prefix, key), minio.GetObjectOptions{})
	if !responseTimer.Stop() && err != nil {
		err = errIdle
	}
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		err = fs.ErrNotExist
	case minio.AccessDenied:
		err = fmt.Errorf("%w: %w", archive.ErrAbsentOrForbidden, err)
	}
	if err != nil {
		cancel()
		return nil, s.wrapError("read", key, err)
	}
	return objectBody{object, recordProgress, cancel}, nil
}

// GetObjectSize implements archive.Store. Without s3:ListBucket, S3 reports an absent object as forbidden.
func (s *Store) GetObjectSize(ctx context.Context, key string) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, s.idleTimeout)
	defer cancel()
	info, err := s.client.StatObject(ctx, s.bucket, path.Join(s.prefix, key), minio.StatObjectOptions{})
	if statusCode := minio.ToErrorResponse(err).StatusCode; statusCode == http.StatusNotFound || statusCode == http.StatusForbidden {
		return 0, nil
	}
	return info.Size, s.wrapError("stat", key, err)
}

// objectBody reports every failure of a download as archive.ErrUnavailable.
type objectBody struct {
	body           io.ReadCloser
	recordProgress func()
	cancel         context.CancelFunc
}

func (b objectBody) Read(buffer []byte) (int, error) {
	count, err := b.body.Read(buffer)
	b.recordProgress()
	if err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: %w", archive.ErrUnavailable, err)
	}
	return count, err
}

func (b objectBody) Close() error {
	defer b.cancel()
	return b.body.Close()
}

// progressHook is a minio.PutObjectOptions.Progress, which is read once for each part of the body that is sent.
type progressHook func(length int)

func (h progressHook) Read(buffer []byte) (int, error) {
	h(len(buffer))
	return len(buffer), nil
}

// WriteObject implements archive.Store.
func (s *Store) WriteObject(ctx context.Context, key string, content []byte) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	idleTimer, sentLength := time.AfterFunc(s.idleTimeout, func() { cancel(errIdle) }), 0
	defer idleTimer.Stop()
	recordProgress := func(length int) {
		timeout := s.idleTimeout
		if sentLength += length; sentLength >= len(content) {
			timeout += time.Duration(min(len(content), maxBufferedBytes)) * time.Second / minUploadRate
		}
		idleTimer.Reset(timeout)
	}
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, Progress: progressHook(recordProgress)}
	_, err := s.client.Client.PutObject(ctx, s.bucket, path.Join(s.prefix, key), bytes.NewReader(content), int64(len(content)), options)
	if err != nil && errors.Is(context.Cause(ctx), errIdle) {
		err = errIdle
	}
	return s.wrapError("write", key, err)
}

// RemoveInterruptedWrites implements archive.Store. An interrupted upload of one part leaves nothing.
func (*Store) RemoveInterruptedWrites(context.Context, string, time.Time) error { return nil }

func (s *Store) wrapError(operation, key string, err error) error {
	if err == nil {
		return nil
	}
	if isTransient(err) {
		err = fmt.Errorf("%w: %w", archive.ErrUnavailable, err)
	}
	return &fs.PathError{Op: operation, Path: Scheme + path.Join(s.bucket, s.prefix, key), Err: err}
}

// isTransient reports whether the server is overloaded, has failed or sent no response.
func isTransient(err error) bool {
	statusCode := minio.ToErrorResponse(err).StatusCode
	return errors.Is(err, errIdle) || statusCode >= http.StatusInternalServerError || statusCode == http.StatusTooManyRequests ||
		errors.As(err, new(*url.Error)) && !errors.As(err, new(*tls.CertificateVerificationError))
}

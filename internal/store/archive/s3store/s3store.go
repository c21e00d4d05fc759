// Package s3store implements archive.Store on a bucket of an S3-compatible server. It uses only what
// providers have in common: HEAD, GET, a PUT of one part with a plain body, and ListObjectsV2.
package s3store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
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
	// maxIdleConnectionCount covers the concurrent copies of an archiver.
	maxIdleConnectionCount = 128
)

var lookupByAddressing = map[string]minio.BucketLookupType{
	"": minio.BucketLookupAuto, "path": minio.BucketLookupPath, "virtual": minio.BucketLookupDNS,
}

// Options configures a Store. The zero value is valid.
type Options struct {
	// Endpoint is the server's URL. The default comes from the AWS environment variables, or is Amazon S3.
	Endpoint string
	// Addressing is "path" or "virtual", which puts the bucket into the host name.
	// The default is "virtual" for Amazon, Google and Alibaba, and "path" otherwise.
	Addressing string
	// UsesRole takes credentials from the web identity, container or instance role. See newCredentials.
	UsesRole bool
	// Dial opens connections. Nil dials directly.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// Store holds the objects below a prefix of a bucket.
type Store struct {
	client         *minio.Core
	credentials    *credentials.Credentials
	bucket, prefix string
	idleTimeout    time.Duration
}

// New returns the Store at location, "s3://BUCKET[/PREFIX]". It takes the region from the AWS environment variables.
func New(location string, options Options) (*Store, error) {
	bucket, prefix, _ := strings.Cut(strings.TrimPrefix(location, Scheme), "/")
	if err := s3utils.CheckValidBucketName(bucket); err != nil {
		return nil, fmt.Errorf("invalid location, expected s3://BUCKET[/PREFIX]: %w", err)
	}
	server, err := url.Parse(cmp.Or(options.Endpoint, os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), defaultEndpoint))
	if err != nil || server.Scheme != "http" && server.Scheme != "https" || server.User != nil || strings.Trim(server.Path, "/") != "" {
		return nil, errors.New("invalid S3 endpoint, expected http://HOST[:PORT] or https://HOST[:PORT]")
	}
	lookup, isKnown := lookupByAddressing[options.Addressing]
	if !isKnown {
		return nil, fmt.Errorf("invalid S3 addressing %q, expected path or virtual", options.Addressing)
	}
	isSecure := server.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = maxIdleConnectionCount
	if transport.DialContext = options.Dial; options.Dial == nil {
		transport.DialContext = (&net.Dialer{Timeout: responseTimeout}).DialContext
	}
	s := &Store{bucket: bucket, prefix: strings.Trim(path.Clean("/"+prefix), "/"), idleTimeout: defaultIdleTimeout}
	s.credentials = newCredentials(options.UsesRole, &http.Client{Transport: transport, Timeout: responseTimeout})
	if s.client, err = minio.NewCore(server.Host, &minio.Options{
		Creds:        s.credentials,
		Region:       cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		Secure:       isSecure,
		Transport:    transport,
		BucketLookup: lookup,
		MaxRetries:   1, // One attempt, because every caller retries.
	}); err != nil {
		return nil, fmt.Errorf("invalid S3 endpoint: %w", err)
	}
	return s, nil
}

// OpenObject implements archive.Store.
func (s *Store) OpenObject(ctx context.Context, key string) (io.ReadCloser, error) {
	ctx, recordProgress, cancel := timing.WithIdleTimeout(ctx, s.idleTimeout, errIdle)
	responseTimer := time.AfterFunc(responseTimeout, cancel)
	object, _, _, err := s.client.GetObject(ctx, s.bucket, path.Join(s.prefix, key), minio.GetObjectOptions{})
	if !responseTimer.Stop() && err != nil {
		err = errIdle
	}
	if err != nil {
		cancel()
		return nil, s.wrapReadError("read", key, err)
	}
	return objectBody{object, recordProgress, cancel}, nil
}

// GetObjectSize implements archive.Store.
func (s *Store) GetObjectSize(ctx context.Context, key string) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, s.idleTimeout)
	defer cancel()
	info, err := s.client.StatObject(ctx, s.bucket, path.Join(s.prefix, key), minio.StatObjectOptions{})
	if err = s.wrapReadError("stat", key, err); errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	return info.Size, err
}

// ListObjects implements archive.Store.
func (s *Store) ListObjects(ctx context.Context, keyPrefix, afterKey string) (objects []archive.ObjectInfo, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 3*s.idleTimeout)
	defer cancel()
	options := minio.ListObjectsOptions{
		Prefix: path.Join(s.prefix, keyPrefix) + "/", StartAfter: path.Join(s.prefix, afterKey),
		Recursive: true, MaxKeys: archive.ListPageSize,
	}
	for object := range s.client.ListObjectsIter(ctx, s.bucket, options) {
		if object.Err != nil {
			return nil, s.wrapError("list", keyPrefix, object.Err)
		}
		key := strings.TrimPrefix(strings.TrimPrefix(object.Key, s.prefix), "/")
		if objects = append(objects, archive.ObjectInfo{Key: key, Size: object.Size}); len(objects) == archive.ListPageSize {
			break
		}
	}
	return objects, s.wrapError("list", keyPrefix, ctx.Err()) // The iterator ends without an error when ctx does.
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

// WriteObject implements archive.Store. It signs the body's digest, because some servers store the framing of
// chunked signatures as content. Buckets with object lock also require Content-MD5.
func (s *Store) WriteObject(ctx context.Context, key string, content []byte) error {
	md5Digest, sha256Digest := md5.Sum(content), sha256.Sum256(content)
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
	_, err := s.client.PutObject(ctx, s.bucket, path.Join(s.prefix, key), bytes.NewReader(content), int64(len(content)),
		base64.StdEncoding.EncodeToString(md5Digest[:]), fmt.Sprintf("%x", sha256Digest),
		minio.PutObjectOptions{DisableContentSha256: true, Progress: progressHook(recordProgress)})
	if err != nil && errors.Is(context.Cause(ctx), errIdle) {
		err = errIdle
	}
	return s.wrapError("write", key, err)
}

// RemoveInterruptedWrites implements archive.Store. An interrupted upload of one part leaves nothing.
func (*Store) RemoveInterruptedWrites(context.Context, string, time.Time) error { return nil }

package s3store

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"path"
	"slices"

	"github.com/minio/minio-go/v7"

	"github.com/baltra/dasnet/internal/store/archive"
)

var errIdle = errors.New("the transfer made no progress")

var (
	// transientCodes come with status 400, 403 or 409 at some providers.
	transientCodes = []string{
		"RequestTimeout", "IncompleteBody", "BadDigest", "XAmzContentSHA256Mismatch", "OperationAborted", "ConditionalRequestConflict",
		"SlowDown", "Throttling", "ThrottlingException", "RequestThrottled", "RequestLimitExceeded", "TooManyRequests",
	}
	// expiryCodes end once the credentials are renewed.
	expiryCodes = []string{"ExpiredToken", "TokenRefreshRequired", "InvalidTokenId"}
)

// wrapReadError also marks an absent object, which S3 reports as forbidden without s3:ListBucket.
func (s *Store) wrapReadError(operation, key string, err error) error {
	response := minio.ToErrorResponse(err)
	if response.StatusCode == http.StatusNotFound && response.Code != minio.NoSuchBucket {
		return s.wrapError(operation, key, fs.ErrNotExist)
	}
	if err = s.wrapError(operation, key, err); response.Code == minio.AccessDenied {
		return fmt.Errorf("%w: %w", archive.ErrAbsentOrForbidden, err)
	}
	return err
}

// wrapError adds the object, the status and the provider's error code, and marks errors that a retry may end.
func (s *Store) wrapError(operation, key string, err error) error {
	if err == nil {
		return nil
	}
	response := minio.ToErrorResponse(err)
	if response.StatusCode != 0 {
		err = fmt.Errorf("status %d, code %.100s: %w", response.StatusCode, response.Code, err)
	}
	// The reply to a HEAD request has no body, so an expired token is then only status 400.
	isExpired := slices.Contains(expiryCodes, response.Code) || operation == "stat" && response.StatusCode == http.StatusBadRequest
	if isExpired {
		s.credentials.Expire()
	}
	if isExpired || isTransient(err, response) {
		err = fmt.Errorf("%w: %w", archive.ErrUnavailable, err)
	}
	return &fs.PathError{Op: operation, Path: Scheme + path.Join(s.bucket, s.prefix, key), Err: err}
}

// isTransient reports whether the server is overloaded, has failed or sent no complete response.
func isTransient(err error, response minio.ErrorResponse) bool {
	switch response.StatusCode {
	case 0:
		isInterrupted := errors.Is(err, errIdle) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, context.DeadlineExceeded)
		return isInterrupted || errors.As(err, new(*net.OpError)) ||
			errors.As(err, new(*url.Error)) && !errors.As(err, new(*tls.CertificateVerificationError))
	case http.StatusRequestTimeout, http.StatusTooManyRequests:
		return true
	case http.StatusNotImplemented:
		return false
	}
	return response.StatusCode >= http.StatusInternalServerError || slices.Contains(transientCodes, response.Code)
}

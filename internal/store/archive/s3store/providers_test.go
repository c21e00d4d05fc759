package s3store

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/store/archive"
)

// TestMain keeps the credentials and endpoints of the machine out of the tests.
func TestMain(m *testing.M) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") || strings.HasSuffix(strings.ToLower(name), "_proxy") {
			_ = os.Unsetenv(name)
		}
	}
	_ = os.Setenv("AWS_REGION", "us-east-1")
	os.Exit(m.Run())
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newMockStore returns a Store whose every connection goes to handler, whatever its address.
func newMockStore(t *testing.T, options Options, handler http.HandlerFunc) *Store {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		handler(writer, request)
	}))
	t.Cleanup(server.Close)
	options.Endpoint = "http://s3.test"
	options.Dial = func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("tcp", server.Listener.Addr().String())
	}
	store, err := New("s3://bucket/prefix", options)
	requireNoError(t, err)
	return store
}

func writeS3Error(writer http.ResponseWriter, statusCode int, code string) {
	writer.WriteHeader(statusCode)
	fmt.Fprintf(writer, "<Error><Code>%s</Code><Message>text</Message></Error>", code)
}

func setKeys(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
}

func TestSignedUploadOverHTTPHasAPlainBodyAndItsDigests(t *testing.T) {
	setKeys(t)
	store := newMockStore(t, Options{}, func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		digest := request.Header.Get("X-Amz-Content-Sha256")
		if string(body) != "content" || digest != fmt.Sprintf("%x", sha256.Sum256(body)) || request.Header.Get("Content-Md5") == "" {
			t.Errorf("body is %q with the header %v, expected the plain content and its digests", body, request.Header)
		}
	})
	requireNoError(t, store.WriteObject(t.Context(), "key", []byte("content")))
}

func TestAddressingSelectsTheHostAndThePath(t *testing.T) {
	for addressing, expected := range map[string]string{
		"": "s3.test/bucket/prefix/key", "path": "s3.test/bucket/prefix/key", "virtual": "bucket.s3.test/prefix/key",
	} {
		store := newMockStore(t, Options{Addressing: addressing}, func(_ http.ResponseWriter, request *http.Request) {
			if actual := request.Host + request.URL.Path; actual != expected {
				t.Errorf("addressing %q: URL is %s, expected %s", addressing, actual, expected)
			}
		})
		requireNoError(t, store.WriteObject(t.Context(), "key", []byte("content")))
	}
	if _, err := New("s3://bucket", Options{Endpoint: "http://s3.test", Addressing: "dns"}); err == nil {
		t.Error("an unknown addressing was accepted")
	}
}

func TestErrorsOfProvidersAreClassifiedAndNamed(t *testing.T) {
	kinds := []error{archive.ErrUnavailable, archive.ErrAbsentOrForbidden, fs.ErrNotExist}
	for _, test := range []struct {
		statusCode int
		code       string
		expected   error
	}{
		{400, "RequestTimeout", archive.ErrUnavailable}, {400, "ExpiredToken", archive.ErrUnavailable}, {400, "BadDigest", archive.ErrUnavailable},
		{403, "RequestThrottled", archive.ErrUnavailable}, {408, "Timeout", archive.ErrUnavailable}, {409, "OperationAborted", archive.ErrUnavailable},
		{429, "TooManyRequests", archive.ErrUnavailable}, {503, "SlowDown", archive.ErrUnavailable},
		{403, "AccessDenied", archive.ErrAbsentOrForbidden}, {404, "NoSuchKey", fs.ErrNotExist}, {404, "NotFound", fs.ErrNotExist},
		{404, "NoSuchBucket", nil}, {403, "InvalidObjectState", nil}, {403, "SignatureDoesNotMatch", nil}, {501, "NotImplemented", nil},
	} {
		store := newMockStore(t, Options{}, func(writer http.ResponseWriter, _ *http.Request) { writeS3Error(writer, test.statusCode, test.code) })
		_, err := store.OpenObject(t.Context(), "key")
		for _, kind := range kinds {
			if err == nil || errors.Is(err, kind) != errors.Is(test.expected, kind) {
				t.Errorf("%d %s: error is %v, expected the kind %v", test.statusCode, test.code, err, test.expected)
			}
		}
		if text := fmt.Sprint(err); !strings.Contains(text, "s3://bucket/prefix/key") || !errors.Is(err, fs.ErrNotExist) && !strings.Contains(text, test.code) {
			t.Errorf("error %q does not name the object and the code %s", text, test.code)
		}
	}
}

// requireToken refuses a request whose session token is not the current one.
func requireToken(current *atomic.Int64) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("X-Amz-Security-Token") != fmt.Sprint("token", current.Load()) {
			writeS3Error(writer, http.StatusBadRequest, "ExpiredToken")
		}
	}
}

func writeWithRetries(ctx context.Context, store *Store) error {
	return archive.Retry(ctx, archive.RetryTimeout, func() error { return store.WriteObject(ctx, "key", []byte("content")) })
}

func TestRenewedCredentialsFileIsUsedWithoutARestart(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
	var current atomic.Int64
	store := newMockStore(t, Options{}, requireToken(&current))
	if _, err := store.OpenObject(t.Context(), "key"); errors.Is(err, fs.ErrNotExist) || !strings.Contains(fmt.Sprint(err), "credentials file") {
		t.Errorf("error without the file is %v, expected one about the file, and no absent object", err)
	}
	for range 2 {
		content := fmt.Sprintf("[default]\naws_access_key_id = key\naws_secret_access_key = secret\naws_session_token = token%d\n", current.Add(1))
		requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		requireNoError(t, writeWithRetries(t.Context(), store))
	}
}

func TestRoleIsUsedOnlyOnRequestAndRenewedWhenItsTokenExpires(t *testing.T) {
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", "http://127.0.0.1/role")
	var current, roleRequestCount atomic.Int64
	handler := func(writer http.ResponseWriter, request *http.Request) {
		if request.Host == "s3.test" {
			requireToken(&current)(writer, request)
			return
		}
		roleRequestCount.Add(1)
		fmt.Fprintf(writer, `{"AccessKeyId": "key", "SecretAccessKey": "secret", "Token": "token%d", "Expiration": %q}`,
			current.Load(), time.Now().Add(time.Hour).Format(time.RFC3339))
	}
	if err := newMockStore(t, Options{}, handler).WriteObject(t.Context(), "key", nil); err == nil || roleRequestCount.Load() != 0 {
		t.Errorf("the default credentials made %d requests to other hosts, with error %v", roleRequestCount.Load(), err)
	}
	store := newMockStore(t, Options{UsesRole: true}, handler)
	for range 2 {
		current.Add(1)
		requireNoError(t, errors.Join(writeWithRetries(t.Context(), store), writeWithRetries(t.Context(), store)))
	}
	if count := roleRequestCount.Load(); count != 2 {
		t.Errorf("the role was requested %d times, expected once per token", count)
	}
}

func TestListingContinuesAfterShortAndEmptyPages(t *testing.T) {
	store := newMockStore(t, Options{}, func(writer http.ResponseWriter, request *http.Request) {
		if query := request.URL.Query(); query.Get("prefix") != "prefix/id/" || query.Get("start-after") != "prefix/id/0/1" {
			t.Errorf("query is %v, expected the prefix and the start", query)
		}
		fmt.Fprint(writer, "<ListBucketResult>", map[string]string{
			"":  "<IsTruncated>true</IsTruncated><NextContinuationToken>a</NextContinuationToken>",
			"a": "<Contents><Key>prefix/id/0/2</Key><Size>7</Size></Contents>",
		}[request.URL.Query().Get("continuation-token")], "</ListBucketResult>")
	})
	if objects, err := store.ListObjects(t.Context(), "id", "id/0/1"); fmt.Sprint(objects, err) != "[{id/0/2 7}] <nil>" {
		t.Errorf("objects are %v with error %v, expected id/0/2", objects, err)
	}
}

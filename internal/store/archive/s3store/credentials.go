package s3store

import (
	"errors"
	"fmt"
	"net/http"
	"os"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/baltra/dasnet/internal/store/archive"
)

// newCredentials selects exactly one source, so that no request ever goes to a host that the operator has not chosen:
//
//   - With usesRole, the AWS web identity or container role that the environment names, or else the instance's role.
//   - The shared credentials file, if the environment names one or a profile, and has no keys. It is read for every
//     request, so another program can renew it. The result of its credential_process is kept until shortly before it expires.
//   - The keys in the environment. Without any, requests are anonymous.
func newCredentials(usesRole bool, client *http.Client) *credentials.Credentials {
	hasKeys := os.Getenv("AWS_ACCESS_KEY_ID") != "" || os.Getenv("AWS_ACCESS_KEY") != ""
	switch {
	case usesRole:
		return credentials.New(namedProvider{&credentials.IAM{Client: client}, fmt.Errorf("%w: no credentials from the role", archive.ErrUnavailable)})
	case !hasKeys && (os.Getenv("AWS_SHARED_CREDENTIALS_FILE") != "" || os.Getenv("AWS_PROFILE") != ""):
		return credentials.New(namedProvider{&credentials.FileAWSCredentials{}, errors.New("no credentials from the shared credentials file")})
	}
	return credentials.NewEnvAWS()
}

// namedProvider returns failure instead of its own errors, among which fs.ErrNotExist would denote an absent object.
type namedProvider struct {
	credentials.Provider
	failure error
}

func (p namedProvider) RetrieveWithCredContext(context *credentials.CredContext) (credentials.Value, error) {
	value, err := p.Provider.RetrieveWithCredContext(context)
	if err != nil {
		return value, fmt.Errorf("%w: %s", p.failure, err.Error())
	}
	return value, nil
}

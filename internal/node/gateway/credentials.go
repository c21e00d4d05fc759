package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strings"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// clientClaim is what a request's Basic credentials state about the rollup's network file.
// They hold the validity hash, because the OP Stack's client can add nothing else to a request.
type clientClaim int

const (
	claimNone clientClaim = iota
	claimValidityHash
	// claimUnrecognized may be a mistyped validity hash, so no commitment is discarded.
	claimUnrecognized
)

// hashPattern also matches a validity hash that has lost or gained digits.
var hashPattern = regexp.MustCompile(`^(?:0[xX])?([0-9a-fA-F]{32,})$`)

var errUnrecognizedCredentials = errors.New("the URL has credentials that are not a validity hash; correct or remove them")

// readClaim returns an error if the user name or the password is a hash other than the network file's.
func (h *handler) readClaim(request *http.Request) (clientClaim, error) {
	user, password, _ := request.BasicAuth()
	if h.IsPasswordToken {
		password = ""
	}
	claim := claimNone
	for _, field := range []string{user, password} {
		switch match := hashPattern.FindStringSubmatch(field); {
		case match != nil && !strings.EqualFold(match[1], h.validityHash):
			return claim, fmt.Errorf("%w: the client expects the validity hash %s, and the local file has %q",
				roster.ErrMismatch, match[1], h.validityHash)
		case match != nil:
			claim = claimValidityHash
		case field != "" && claim == claimNone:
			claim = claimUnrecognized
		}
	}
	return claim, nil
}

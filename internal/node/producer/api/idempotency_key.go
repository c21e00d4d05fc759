package api

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"

	"github.com/baltra/dasnet/internal/protocol/header"
)

const maxKeyLength = 255

// quotedKeyPattern matches a String of RFC 9651, section 3.3.3, which is how the specification of Idempotency-Key writes a key.
var (
	quotedKeyPattern = regexp.MustCompile(`^"((?:[ !#-\[\]-~]|\\["\\])*)"$`)
	keyUnescaper     = strings.NewReplacer(`\"`, `"`, `\\`, `\`)
)

// parseIdempotencyKey takes a quoted key as its content, unless isStored reports the digest
// of the key with its quotes, which is what receipts of commit af5d448 hold.
func parseIdempotencyKey(fields http.Header, isStored func(header.KeyDigest) bool) (header.KeyDigest, error) {
	values := fields.Values("Idempotency-Key")
	if len(values) == 0 {
		return header.KeyDigest{}, nil
	}
	key := values[0]
	if match := quotedKeyPattern.FindStringSubmatch(key); match != nil && !isStored(header.HashKey(key)) {
		key = keyUnescaper.Replace(match[1])
	}
	if len(values) > 1 || key == "" || len(key) > maxKeyLength {
		return header.KeyDigest{}, fmt.Errorf("%w: expected one Idempotency-Key of 1 to %d bytes", errInvalid, maxKeyLength)
	}
	return header.HashKey(key), nil
}

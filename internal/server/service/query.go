package service

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
)

// ParseQuery returns the query parameters of request. Unlike request.URL.Query, which omits what
// it cannot parse, it refuses a parameter that is malformed, repeated or not in allowedNames.
func ParseQuery(request *http.Request, allowedNames ...string) (url.Values, error) {
	parameters, err := decodeQuery(request)
	if err != nil {
		return nil, err
	}
	for name, values := range parameters {
		if !slices.Contains(allowedNames, name) {
			return nil, fmt.Errorf("unknown query parameter %.40q, this route accepts %q", name, allowedNames)
		}
		if len(values) > 1 {
			return nil, fmt.Errorf("query parameter %q occurs %d times, expected once", name, len(values))
		}
	}
	return parameters, nil
}

func decodeQuery(request *http.Request) (url.Values, error) {
	parameters, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, fmt.Errorf("malformed query: %w", err)
	}
	return parameters, nil
}

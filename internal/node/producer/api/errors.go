package api

import (
	"errors"
	"math"
	"net/http"
	"strconv"
	"strings"

	"github.com/baltra/dasnet/internal/node/gateway"
	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/node/producer/packer"
	"github.com/baltra/dasnet/internal/node/producer/sequencer"
	"github.com/baltra/dasnet/internal/server/service"
)

var (
	errInvalid      = errors.New("invalid request")
	errUnauthorized = errors.New("bearer token is missing or wrong")
	errForbidden    = errors.New("request refused")
	errNotPermitted = errors.New("the token does not permit this submission")
	errNotFound     = errors.New("not found")
	errRelayTimeout = errors.New("block got no joint certificate in time")
)

// errorClass is a class of refusal, with its HTTP status and its metric label.
type errorClass struct {
	err    error
	status int
	reason string
	// hasAlert exports the counter from 0, so that an alert sees its first increase.
	hasAlert bool
}

func (c errorClass) getDropReason() string { return "api_" + c.reason }

var errorClasses = []errorClass{
	{blocklog.ErrEmpty, http.StatusBadRequest, "empty", false},
	{errInvalid, http.StatusBadRequest, "invalid", false},
	{errUnauthorized, http.StatusUnauthorized, "unauthorized", false},
	{errForbidden, http.StatusForbidden, "forbidden", false},
	{errNotPermitted, http.StatusForbidden, "not_permitted", false},
	{errQuota, http.StatusTooManyRequests, "quota", false},
	{packer.ErrBacklog, http.StatusServiceUnavailable, "backlog", false},
	{errNotFound, http.StatusNotFound, "not_found", false},
	{blocklog.ErrTooLarge, http.StatusRequestEntityTooLarge, "too_large", false},
	{blocklog.ErrBody, http.StatusBadRequest, "body", false},
	{blocklog.ErrKeyReused, http.StatusUnprocessableEntity, "key_reused", false},
	{blocklog.ErrAbandoned, http.StatusServiceUnavailable, "abandoned", false},
	{blocklog.ErrDisk, http.StatusServiceUnavailable, "disk", true},
	{blocklog.ErrOverloaded, http.StatusServiceUnavailable, "overloaded", true},
	{sequencer.ErrStandby, http.StatusServiceUnavailable, "standby", false},
	{sequencer.ErrRateLimit, http.StatusServiceUnavailable, "rate_limit", true},
	{sequencer.ErrTimeout, http.StatusServiceUnavailable, "timeout", true},
	{sequencer.ErrUnconfirmed, http.StatusServiceUnavailable, "unconfirmed", true},
	{errRelayTimeout, http.StatusServiceUnavailable, "relay_timeout", true},
}

func classifyError(err error) errorClass {
	for _, class := range errorClasses {
		if errors.Is(err, class.err) {
			return class
		}
	}
	return errorClass{status: http.StatusServiceUnavailable, reason: "unavailable"}
}

func (s *server) writeError(writer http.ResponseWriter, request *http.Request, receipt packer.Receipt, err error) {
	class := classifyError(err)
	s.host.CountDrop(class.getDropReason())
	if errors.Is(err, blocklog.ErrDisk) {
		s.host.Logger.Error("refused a submission", "error", err)
	}
	switch class.status {
	case http.StatusServiceUnavailable, http.StatusTooManyRequests:
		writer.Header().Set("Retry-After", strconv.Itoa(getRetrySeconds(err)))
	case http.StatusUnauthorized:
		writer.Header().Set("WWW-Authenticate", "Bearer")
	}
	if errors.Is(err, packer.ErrBacklog) { // The tenant's idle connections would fill the port.
		writer.Header().Set("Connection", "close")
	}
	if isAltDA := !strings.HasPrefix(request.URL.Path, "/v1/"); isAltDA {
		gateway.WriteEmptyReply(writer, class.status, err)
		return
	}
	service.WriteJSON(writer, class.status, struct {
		packer.Receipt
		Error string `json:"error"`
	}{receipt, err.Error()})
}

func getRetrySeconds(err error) int {
	if limited, isLimited := errors.AsType[*sequencer.RateLimitError](err); isLimited {
		return int(math.Ceil(limited.RetryDelay.Seconds()))
	}
	if exceeded, isExceeded := errors.AsType[*quotaError](err); isExceeded {
		return int(math.Ceil(exceeded.retryDelay.Seconds()))
	}
	return 1
}

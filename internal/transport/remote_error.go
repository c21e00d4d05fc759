package transport

import "errors"

// maxErrorSize bounds the payload of an error frame: a code and up to 1,024 bytes of text.
const maxErrorSize = 1 + 1024

// ErrorCode classifies the failure of a request. Each Kind defines its own codes. 0 means unclassified.
type ErrorCode uint8

// RemoteError is the failure of a peer's request handler. The peer controls its fields.
type RemoteError struct {
	Code ErrorCode
	// Message is the text of the handler's error. No decision may depend on it.
	Message string
}

func (e *RemoteError) Error() string { return e.Message }

type codedError struct {
	error
	code ErrorCode
}

func (e codedError) Unwrap() error { return e.error }

// WithCode returns err for a RequestHandler to return. The caller's *RemoteError then has code.
func WithCode(code ErrorCode, err error) error { return codedError{err, code} }

// HasCode reports whether err wraps a *RemoteError with code.
func HasCode(err error, code ErrorCode) bool {
	remote, isRemote := errors.AsType[*RemoteError](err)
	return isRemote && remote.Code == code
}

func encodeError(err error) []byte {
	coded, _ := errors.AsType[codedError](err)
	payload := append([]byte{byte(coded.code)}, err.Error()...)
	return payload[:min(len(payload), maxErrorSize)]
}

func decodeError(payload []byte) *RemoteError {
	if len(payload) == 0 {
		return &RemoteError{}
	}
	return &RemoteError{Code: ErrorCode(payload[0]), Message: string(payload[1:])}
}

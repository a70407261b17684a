package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"syscall"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// Error is a failure with a code and a message.
type Error = protocol.Error

// Code classifies an Error.
type Code = protocol.Code

// The error codes, for errors.Is.
const (
	// ErrInvalidArgument reports an invalid name, range or size.
	ErrInvalidArgument = protocol.InvalidArgument
	// ErrChecksumMismatch reports data that does not have the expected checksum.
	ErrChecksumMismatch = protocol.ChecksumMismatch
	// ErrUnauthenticated reports a missing or refused token or certificate.
	ErrUnauthenticated = protocol.Unauthenticated
	// ErrPermissionDenied reports a request outside the token's role or scope.
	ErrPermissionDenied = protocol.PermissionDenied
	// ErrNotFound reports an object that is proven absent.
	ErrNotFound = protocol.NotFound
	// ErrUnwritten reports a range that is not wholly written.
	ErrUnwritten = protocol.Unwritten
	// ErrWritten reports a range with a written byte, or an object name that holds other bytes
	// or, with RequireNew, any.
	ErrWritten = protocol.Written
	// ErrTooLarge reports a blob or a reservation above the limit.
	ErrTooLarge = protocol.TooLarge
	// ErrOverloaded reports that the servers' queues stayed full until the timeout, that
	// the client's own is full, or that a quota's rate delayed the write for that long.
	ErrOverloaded = protocol.Overloaded
	// ErrWrongEpoch reports that a server refused the epoch of a Direct view.
	ErrWrongEpoch = protocol.WrongEpoch
	// ErrUnavailable reports that there was no definite answer in time.
	ErrUnavailable = protocol.Unavailable
	// ErrNoSpace reports that every eligible chain is full.
	ErrNoSpace = protocol.NoSpace
	// ErrQuotaExceeded reports that a prefix holds as many bytes as its quota allows.
	ErrQuotaExceeded = protocol.QuotaExceeded
	// ErrDataLost reports a range that no server holds intact.
	ErrDataLost = protocol.DataLost
)

var errClientClosed = errors.New("the client is closed")

// classifyError gives a code to the failure of one request. A TLS failure is ErrUnavailable,
// because it may be a fault of that one server.
func classifyError(err error) *Error { return protocol.AsError(err) }

// isCredentialFailure reports a TLS failure that this client's configuration may cause.
// The transport reports an alert that arrives after the handshake as text only.
func isCredentialFailure(err error) bool {
	if _, hasCode := errors.AsType[*Error](err); hasCode || platform.IsValidityError(err) {
		return false
	}
	_, isPlaintext := errors.AsType[tls.RecordHeaderError](err)
	return platform.IsCertificateError(err) || isPlaintext || strings.Contains(err.Error(), "remote error: tls: ")
}

// isRetryable reports whether the same request may succeed later.
func isRetryable(code Code) bool {
	return code == ErrWrongEpoch || code == ErrUnavailable || code == ErrOverloaded
}

// isLocalFailure reports that this process has run out of descriptors or ports, which
// says nothing about the server.
func isLocalFailure(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.EADDRNOTAVAIL)
}

// isTimeout reports that a connection or an attempt to connect stayed silent.
func isTimeout(err error) bool {
	networkError, ok := errors.AsType[net.Error](err)
	return ok && networkError.Timeout() || errors.Is(err, transport.ErrTimeout)
}

func isDialFailure(err error) bool {
	networkError, ok := errors.AsType[*net.OpError](err)
	return ok && networkError.Op == "dial" || errors.Is(err, syscall.ECONNREFUSED)
}

// isRefusedDial reports a dial that has failed at once, as if no process listens.
func isRefusedDial(err error) bool {
	return isDialFailure(err) && !isTimeout(err) && !isLocalFailure(err)
}

// mayHaveStored reports whether a write that failed with err can still become visible.
func mayHaveStored(err error) bool {
	if isDialFailure(err) || platform.IsCertificateError(err) {
		return false
	}
	failure := classifyError(err)
	return failure.Code == ErrWrongEpoch && !failure.IsUnlogged || failure.Code == ErrUnavailable
}

// newExpiryError reports that an operation stopped because of cause. lastError is
// the failure of its last attempt, or nil. The result wraps an *Error and cause.
func newExpiryError(cause error, lastError *Error) error {
	expiry := protocol.Errorf(ErrUnavailable, "no response")
	if lastError != nil {
		expiry.Message = lastError.Message
		if lastError.Code == ErrOverloaded && !errors.Is(cause, errClientClosed) {
			expiry.Code = ErrOverloaded
		} else if lastError.Code != ErrUnavailable {
			expiry.Message = lastError.Error()
		}
	}
	return fmt.Errorf("%w (%w)", expiry, cause)
}

// reportAmbiguity turns a refusal that says nothing about earlier attempts into
// ErrUnavailable, if one of those may have stored the record. The other codes
// depend only on the request or on committed records, so they cover every attempt.
func reportAmbiguity(err error, isAmbiguous bool) error {
	if err == nil || !isAmbiguous {
		return err
	}
	switch protocol.AsError(err).Code {
	case ErrNoSpace, ErrQuotaExceeded, ErrOverloaded, ErrUnauthenticated, ErrPermissionDenied, ErrDataLost:
		ambiguity := protocol.Errorf(ErrUnavailable, "an earlier attempt may have been stored, and the last one failed with %v", classifyError(err))
		for _, cause := range []error{context.Canceled, context.DeadlineExceeded} {
			if errors.Is(err, cause) {
				return newExpiryError(cause, ambiguity)
			}
		}
		return ambiguity
	}
	return err
}

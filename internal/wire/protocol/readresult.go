package protocol

import "errors"

// ReadResult is what one read has shown of a copy (R35). Only a fresh ReadInvalid permits DataLost, a shorter log or a waiver.
type ReadResult uint8

const (
	// ReadUnknown follows every failure that proves nothing, such as a read error, a missing key or a timeout.
	ReadUnknown ReadResult = iota
	// ReadValid means that the copy was returned and verified.
	ReadValid
	// ReadInvalid means that the copy does not exist, or was returned with other bytes than were stored.
	ReadInvalid
)

// ClassifyRead returns the result of a read that has ended with err.
func ClassifyRead(err error) ReadResult {
	switch {
	case err == nil:
		return ReadValid
	case errors.Is(err, NotFound) || errors.Is(err, ChecksumMismatch):
		return ReadInvalid
	}
	return ReadUnknown
}

package protocol

import "github.com/rivenmoor/chainstore/internal/format/record"

const (
	// MaxReservationBytes bounds one reservation.
	MaxReservationBytes = 1 << 40
	// MaxAttributeBytes bounds Record.Attributes.
	MaxAttributeBytes = record.MaxAttributeBytes
)

// ValidateName is record.ValidateName for a request's argument. It fails with InvalidArgument.
func ValidateName(name string) error { return asInvalidArgument(record.ValidateName(name)) }

// ValidateRange is record.ValidateRange for a request's arguments. It fails with InvalidArgument.
func ValidateRange(offset, length uint64) error {
	return asInvalidArgument(record.ValidateRange(offset, length))
}

// ParseFileName is record.ParseFileName for a request's argument. It fails with InvalidArgument.
func ParseFileName(name string) (record.FileName, error) {
	file, err := record.ParseFileName(name)
	return file, asInvalidArgument(err)
}

func asInvalidArgument(err error) error {
	if err == nil {
		return nil
	}
	return &Error{Code: InvalidArgument, Message: err.Error()}
}

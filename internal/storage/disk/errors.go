package disk

import (
	"errors"
)

// ErrNoSpace reports that no disk has space outside its reserve.
var ErrNoSpace = errors.New("no space on any disk")

// IsDamage reports whether err, the result of a read, says something about the stored bytes.
func IsDamage(err error) bool {
	return err != nil && !IsInconclusive(err)
}

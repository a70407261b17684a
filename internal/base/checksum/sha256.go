package checksum

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// SHA256 is a SHA-256 digest. Unlike a Sum, it identifies content. Its text form is 64
// hex digits, as sha256sum prints them. The zero value means "unknown".
type SHA256 [sha256.Size]byte

// IsZero reports whether the digest is unknown.
func (s SHA256) IsZero() bool { return s == SHA256{} }

func (s SHA256) String() string { return hex.EncodeToString(s[:]) }

// MarshalText implements encoding.TextMarshaler.
func (s SHA256) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. It ignores letter case.
func (s *SHA256) UnmarshalText(text []byte) error {
	decoded, err := hex.DecodeString(string(text))
	if err != nil || len(decoded) != len(s) {
		return fmt.Errorf("SHA-256 %.100q is not %d hex digits", text, hex.EncodedLen(len(s)))
	}
	*s = SHA256(decoded)
	return nil
}

// Package checksum computes and formats CRC-64/NVME, the checksum of every
// blob, block, batch and index.
package checksum

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/minio/crc64nvme"
)

const textPrefix = "crc64nvme:"

// Sum is a CRC-64/NVME value. Its text form is "crc64nvme:" and 16 hex digits.
type Sum uint64

// Compute returns the checksum of data.
func Compute(data []byte) Sum { return Sum(crc64nvme.Checksum(data)) }

// Extend returns the checksum of the bytes that s covers followed by data.
func (s Sum) Extend(data []byte) Sum { return Sum(crc64nvme.Update(uint64(s), data)) }

// Combine returns the checksum of the bytes that s covers followed by the nextBytes bytes that next covers.
func (s Sum) Combine(next Sum, nextBytes uint64) Sum { return NewShift(nextBytes).Combine(s, next) }

// Shift is Sum.Combine for one value of nextBytes, which it then needs no time for.
type Shift struct{ factor Sum }

// NewShift returns the Shift for nextBytes.
func NewShift(nextBytes uint64) Shift {
	// Each appended byte multiplies a checksum by x^8. The initial value and the final XOR cancel out.
	factor := polynomialOne
	for power := polynomialOne >> 8; nextBytes > 0; nextBytes >>= 1 {
		if nextBytes&1 != 0 {
			factor = multiplyPolynomials(factor, power)
		}
		power = multiplyPolynomials(power, power)
	}
	return Shift{factor}
}

// Combine returns the checksum of the bytes that first covers followed by those that next covers.
func (s Shift) Combine(first, next Sum) Sum { return multiplyPolynomials(s.factor, first) ^ next }

// polynomialOne is x^0 in the reflected bit order of the CRC.
const polynomialOne Sum = 1 << 63

// multiplyPolynomials returns a * b modulo the CRC's generator.
func multiplyPolynomials(a, b Sum) (product Sum) {
	for term := polynomialOne; term != 0; term >>= 1 {
		if a&term != 0 {
			product ^= b
		}
		b = b>>1 ^ (b&1)*reflectedPolynomial
	}
	return product
}

func (s Sum) String() string { return fmt.Sprintf("%s%016x", textPrefix, uint64(s)) }

// MarshalText implements encoding.TextMarshaler.
func (s Sum) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. It ignores letter case.
func (s *Sum) UnmarshalText(text []byte) error {
	digits, hasPrefix := strings.CutPrefix(strings.ToLower(string(text)), textPrefix)
	value, err := strconv.ParseUint(digits, 16, 64)
	if !hasPrefix || len(digits) != 16 || err != nil {
		return fmt.Errorf("checksum %q is not %q followed by 16 hex digits", text, textPrefix)
	}
	*s = Sum(value)
	return nil
}

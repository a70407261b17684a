package checksum

// reflectedPolynomial is the generator polynomial of CRC-64/NVME, least significant bit first.
const reflectedPolynomial = 0x9A6C9329AC4BC9B5

// HasOneFlippedBit reports whether inverting exactly one bit of data gives the checksum expected.
func HasOneFlippedBit(data []byte, expected Sum) bool { return findFlippedBit(data, expected) >= 0 }

// CorrectFlippedBit inverts the bit of data that HasOneFlippedBit finds, and reports whether there is one.
// Other damage to 64 KiB is taken for such a bit with a probability of 2^-45.
func CorrectFlippedBit(data []byte, expected Sum) bool {
	bit := findFlippedBit(data, expected)
	if bit >= 0 {
		data[bit/8] ^= 1 << (bit % 8)
	}
	return bit >= 0
}

// findFlippedBit returns the index of the bit, counting from the least significant one of data[0], or -1.
func findFlippedBit(data []byte, expected Sum) int {
	// A CRC is linear: inverting the n-th bit from the end changes it by the result of n shifts of 1.
	syndrome := uint64(Compute(data) ^ expected)
	change := uint64(1)
	for bit := 8*len(data) - 1; bit >= 0; bit-- {
		change = change>>1 ^ (change&1)*reflectedPolynomial
		if change == syndrome {
			return bit
		}
	}
	return -1
}

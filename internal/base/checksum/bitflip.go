package checksum

// reflectedPolynomial is the generator polynomial of CRC-64/NVME, least significant bit first.
const reflectedPolynomial = 0x9A6C9329AC4BC9B5

// HasOneFlippedBit reports whether inverting exactly one bit of data gives the checksum expected.
func HasOneFlippedBit(data []byte, expected Sum) bool {
	// A CRC is linear: inverting the n-th bit from the end changes it by the result of n shifts of 1.
	syndrome := uint64(Compute(data) ^ expected)
	change := uint64(1)
	for range 8 * len(data) {
		change = change>>1 ^ (change&1)*reflectedPolynomial
		if change == syndrome {
			return true
		}
	}
	return false
}

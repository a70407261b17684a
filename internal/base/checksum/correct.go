package checksum

// CorrectOneByte changes one byte of data, at an index from start up to end, so that data has the checksum
// expected. It reports whether such a byte exists. Other damage passes with a probability of 2^-56 per index.
func CorrectOneByte(data []byte, expected Sum, start, end int) bool {
	// A CRC is linear, so shifting the difference back to a wrong byte leaves only that byte's wrong bits.
	syndrome := uint64(Compute(data) ^ expected)
	for index := len(data) - 1; index >= max(start, 0); index-- {
		for range 8 {
			lowBit := syndrome >> 63
			syndrome = (syndrome^lowBit*reflectedPolynomial)<<1 | lowBit
		}
		if index < end && syndrome <= 0xff {
			data[index] ^= byte(syndrome)
			return true
		}
	}
	return false
}

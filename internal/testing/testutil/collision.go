package testutil

import "slices"

// BuildCollision returns other bytes with the length and the CRC-64/NVME of data. They
// differ only in the 9 bytes from offset on, to which it adds the generator polynomial.
func BuildCollision(data []byte, offset int) []byte {
	collision := slices.Clone(data)
	for index, value := range []byte{0x6b, 0x93, 0x97, 0x58, 0x53, 0x26, 0xd9, 0x34, 0x01} {
		collision[offset+index] ^= value
	}
	return collision
}

package checksum

import "testing"

func TestHasOneFlippedBit(t *testing.T) {
	data := []byte("0123456789")
	expected := Compute(data)
	if HasOneFlippedBit(data, expected) {
		t.Error("intact data has a flipped bit")
	}
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		if !HasOneFlippedBit(data, expected) {
			t.Errorf("flipped bit %d was not detected", bit)
		}
		other := (bit/8 + 1) % len(data)
		data[other] ^= 1
		if HasOneFlippedBit(data, expected) {
			t.Errorf("two flipped bits, one of them bit %d, count as one", bit)
		}
		data[other] ^= 1
		if !CorrectFlippedBit(data, expected) || Compute(data) != expected {
			t.Fatalf("flipped bit %d was not corrected", bit)
		}
	}
}

package protocol

// StripeBytes is the unit in which a long read of a file alternates between a chain's
// members. A server therefore reads ahead only to the end of a stripe.
const StripeBytes = 16 << 20

// FindStripeEnd returns the end of the stripe that contains a file offset.
func FindStripeEnd(offset uint64) uint64 { return (offset/StripeBytes + 1) * StripeBytes }

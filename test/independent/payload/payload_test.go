package payload_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/rivenmoor/chainstore/test/independent/payload"
)

func TestComputeChecksumMatchesTheCheckValueOfCRC64NVME(t *testing.T) {
	const expected = 0xae8b14860a799888
	if actual := payload.ComputeChecksum([]byte("123456789")); actual != expected {
		t.Errorf("checksum = %016x, expected %016x", actual, uint64(expected))
	}
}

func TestCollidingPayloadsDifferAndHaveOneChecksum(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, size := range []int64{payload.MinSize, 4096, 100_001} {
		first, second := payload.NewColliding(random, size).Generate(), payload.NewColliding(random, size).Generate()
		if bytes.Equal(first, second) || payload.ComputeChecksum(first) != payload.ComputeChecksum(second) {
			t.Errorf("size=%d: expected different bytes with equal checksums", size)
		}
	}
}

func TestIdentifyAcceptsOnlyTheExactBytes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, expected := range []payload.Payload{payload.New(random, 100), payload.NewColliding(random, 100)} {
		data := expected.Generate()
		if actual := payload.Identify(data); actual != expected {
			t.Errorf("Identify = %v, expected %v", actual, expected)
		}
		for index := range data {
			damaged := bytes.Clone(data)
			damaged[index] ^= 1
			if actual := payload.Identify(damaged); actual.ID != 0 {
				t.Errorf("Identify with byte %d damaged = %v, expected ID 0", index, actual)
			}
		}
	}
}

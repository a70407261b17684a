package mark

import (
	"encoding/binary"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

var testLog = cluster.EpochID{Number: 7, Checksum: 0x0123456789abcdef}

// encodeFile returns a file whose slots have the marks first and second.
func encodeFile(first, second uint64) []byte {
	data := make([]byte, SlotCount*SlotBytes)
	EncodeSlots(data[:SlotBytes], testLog, first)
	EncodeSlots(data[SlotBytes:], testLog, second)
	return data
}

func TestFormatVersion1IsStable(t *testing.T) {
	fixture, err := os.ReadFile("testdata/version1")
	testutil.RequireNoError(t, err)
	if actual, err := DecodeFile(fixture, testLog); actual != 0x5000 || err != nil {
		t.Errorf("DecodeFile = %d, %v; expected %d", actual, err, 0x5000)
	}
	if string(encodeFile(0x5000, 0x3000)) != string(fixture) {
		t.Error("the encoding differs from the fixture")
	}
}

func TestLaterFormatVersionIsAnError(t *testing.T) {
	data := encodeFile(4096, 8192)
	data[len(magic)] = formatVersion + 1
	binary.LittleEndian.PutUint64(data[contentBytes:], uint64(checksum.Compute(data[:contentBytes])))
	if actual, err := DecodeFile(data, testLog); err == nil {
		t.Errorf("DecodeFile = %d, expected an error", actual)
	}
}

func TestMarkOfAnotherLogIsIgnored(t *testing.T) {
	for _, log := range []cluster.EpochID{{Number: testLog.Number}, {Checksum: testLog.Checksum}} {
		if actual, err := DecodeFile(encodeFile(4096, 8192), log); actual != 0 || err != nil {
			t.Errorf("log %v: DecodeFile = %d, %v; expected 0", log, actual, err)
		}
	}
}

func TestEveryFlippedBitOfTheOnlyRecordIsCorrected(t *testing.T) {
	for bit := range 8 * recordBytes {
		data := encodeFile(8192, 0)[:recordBytes]
		data[bit/8] ^= 1 << (bit % 8)
		if actual, err := DecodeFile(data, testLog); actual != 8192 || err != nil {
			t.Fatalf("bit %d: DecodeFile = %d, %v; expected 8192", bit, actual, err)
		}
	}
}

func TestDamagedFileYieldsOnlyAMarkThatWasWritten(t *testing.T) {
	const sectorCount = SlotBytes / batch.SectorBytes
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		oldest := 1 + random.Uint64N(1<<50)
		previous := oldest + 1 + random.Uint64N(1<<24)
		newest := previous + 1 + random.Uint64N(1<<24)
		data, overwritten := encodeFile(newest, previous), encodeFile(oldest, previous)
		// expected is the least that the damage must leave.
		expected := previous
		switch seed % 4 {
		case 0: // The write of the newest slot is torn, and may leave noise.
			for start := 0; start < SlotBytes; start += batch.SectorBytes {
				switch random.IntN(8) {
				case 0:
					expected = newest
				case 1:
					binary.LittleEndian.PutUint64(data[start+random.IntN(recordBytes-8):], random.Uint64())
				default:
					copy(data[start:start+batch.SectorBytes], overwritten[start:])
				}
			}
		case 1: // Every record has two damaged bytes, and no byte is damaged in more than two.
			expected = newest
			for index, field := range random.Perm(recordBytes / 2)[:sectorCount] {
				data[index*batch.SectorBytes+2*field] ^= byte(1 + random.IntN(255))
				data[index*batch.SectorBytes+(2*field+2)%recordBytes] ^= byte(1 + random.IntN(255))
			}
		case 2:
			data = data[:random.IntN(len(data))]
			expected = 0
			if len(data) >= recordBytes {
				expected = newest
			}
		default:
			expected = 0
			for range random.IntN(4 * len(data)) {
				data[random.IntN(len(data))] ^= 1 << random.IntN(8)
			}
		}
		actual, err := DecodeFile(data, testLog)
		if err != nil || actual < expected || actual != 0 && actual != previous && actual != newest {
			t.Fatalf("seed=%d: DecodeFile = %d, %v; expected %d or %d, and at least %d", seed, actual, err, previous, newest, expected)
		}
	}
}

func FuzzDecodeFile(f *testing.F) {
	f.Add(encodeFile(4096, 8192))
	f.Add(encodeFile(4096, 8192)[:recordBytes])
	f.Fuzz(func(t *testing.T, data []byte) {
		original := string(data)
		offset, err := DecodeFile(data, testLog)
		if string(data) != original || err != nil && offset != 0 {
			t.Errorf("DecodeFile = %d, %v, or modified its argument", offset, err)
		}
		// No content of the other slot hides an intact one.
		beside := encodeFile(8192, 0)
		copy(beside[SlotBytes:], data)
		if actual, err := DecodeFile(beside, testLog); err == nil && actual < 8192 {
			t.Errorf("DecodeFile = %d beside an intact slot, expected at least 8192", actual)
		}
	})
}

func FuzzParseFileName(f *testing.F) {
	f.Add(fileID{log: testLog, number: 1}.formatName())
	f.Add(speedTestName)
	f.Fuzz(func(t *testing.T, name string) {
		if id, isValid := parseFileID(nil, name); isValid && id.formatName() != name {
			t.Errorf("%q parses as %+v, which has another name", name, id)
		}
	})
}

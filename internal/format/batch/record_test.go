package batch

import (
	"encoding/hex"
	"reflect"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// TestStoredRecordEncodingIsStable holds stored bytes. A fixture is never changed: a new encoding needs a new
// format version.
func TestStoredRecordEncodingIsStable(t *testing.T) {
	const keyedFixture = "01" + "01" + // kind, flags
		"036c6162" + "8001" + "04" + // name, offset, length
		"0807060504030201" + // checksum
		"a1a20000000000000000000000000000" + "ac02" + "ab02" + // writer, sequence, acknowledged
		"b1b20000000000000000000000000000" + // key
		"02c1c2" // attributes
	const unkeyedFixture = "04" + "00" + "016f" + "00" + "05" + "0600000000000000" + "07000000000000000000000000000000" + "01" + "00" + "00"
	for fixture, expected := range map[string]record.Record{
		keyedFixture: {
			Kind: record.KindAppend, Name: "lab", Offset: 128, Length: 4, Checksum: 0x0102030405060708,
			Request: record.RequestID{Writer: record.Digest{0xa1, 0xa2}, Sequence: 300}, Acknowledged: 299,
			Key: record.Digest{0xb1, 0xb2}, Attributes: []byte{0xc1, 0xc2},
		},
		unkeyedFixture: {Kind: record.KindObject, Name: "o", Length: 5, Checksum: 6, Request: record.RequestID{Writer: record.Digest{7}, Sequence: 1}},
	} {
		encoded := appendRecord(nil, &expected)
		if actual := hex.EncodeToString(encoded); actual != fixture {
			t.Fatalf("encoding = %s, expected %s", actual, fixture)
		}
		var actual record.Record
		decoder := codec.NewDecoder(encoded)
		readRecord(decoder, &actual)
		if err := decoder.Finish(); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded record = %+v, %v; expected %+v", actual, err, expected)
		}
	}
}

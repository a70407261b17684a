package codec

import (
	"bytes"
	"errors"
	"math"
	"testing"
)

type message struct {
	fixed32           uint32
	fixed64, variable uint64
	text              string
	first, second     bool
}

func (m message) encode() []byte {
	data := AppendVarint(AppendUint64(AppendUint32(nil, m.fixed32), m.fixed64), m.variable)
	return AppendFlags(AppendString(data, m.text), m.first, m.second)
}

func decodeMessage(data []byte) (message, error) {
	decoder := NewDecoder(data)
	m := message{fixed32: decoder.ReadUint32(), fixed64: decoder.ReadUint64(), variable: decoder.ReadVarint(), text: decoder.ReadString()}
	decoder.ReadFlags(&m.first, &m.second)
	return m, decoder.Finish()
}

var sampleMessage = message{fixed32: 0x04030201, fixed64: 5, variable: 300, text: "é", second: true}

func TestEncodingIsStable(t *testing.T) {
	expected := []byte("\x01\x02\x03\x04" + "\x05\x00\x00\x00\x00\x00\x00\x00" + "\xac\x02" + "\x02é" + "\x02")
	if actual := sampleMessage.encode(); !bytes.Equal(actual, expected) {
		t.Errorf("encoding = %x, expected %x", actual, expected)
	}
	if actual, err := decodeMessage(expected); err != nil || actual != sampleMessage {
		t.Errorf("message = %+v, %v; expected %+v", actual, err, sampleMessage)
	}
}

func TestDecoderRejectsMalformedInput(t *testing.T) {
	valid := sampleMessage.encode()
	inputs := [][]byte{
		append(bytes.Clone(valid), 0),                                      // trailing byte
		append(bytes.Clone(valid[:len(valid)-1]), 4),                       // unknown flag
		AppendVarint(bytes.Clone(valid[:14]), math.MaxUint64),              // huge string
		append(bytes.Clone(valid[:12]), bytes.Repeat([]byte{0xff}, 11)...), // varint overflow
	}
	for length := range valid {
		inputs = append(inputs, valid[:length])
	}
	for _, input := range inputs {
		if actual, err := decodeMessage(input); err == nil {
			t.Errorf("decode %x = %+v, expected an error", input, actual)
		}
	}
}

func TestDecoderKeepsFirstFailure(t *testing.T) {
	expected := errors.New("first failure")
	decoder := NewDecoder([]byte{1, 2, 3})
	decoder.Fail(expected)
	if actual := decoder.ReadUint8(); actual != 0 {
		t.Errorf("ReadUint8 after a failure = %d, expected 0", actual)
	}
	if actual := decoder.Finish(); !errors.Is(actual, expected) {
		t.Errorf("Finish = %v, expected %v", actual, expected)
	}
}

func FuzzDecoder(f *testing.F) {
	f.Add(sampleMessage.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, err := decodeMessage(data)
		if err != nil {
			return
		}
		if actual, err := decodeMessage(expected.encode()); err != nil || actual != expected {
			t.Errorf("round trip = %+v, %v; expected %+v", actual, err, expected)
		}
	})
}

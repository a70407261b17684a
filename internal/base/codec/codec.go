// Package codec reads and writes the little-endian fields of the binary disk
// and wire formats.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// AppendUint32 appends value in 4 bytes.
func AppendUint32(data []byte, value uint32) []byte {
	return binary.LittleEndian.AppendUint32(data, value)
}

// AppendUint64 appends value in 8 bytes.
func AppendUint64(data []byte, value uint64) []byte {
	return binary.LittleEndian.AppendUint64(data, value)
}

// AppendVarint appends value as an unsigned LEB128 integer.
func AppendVarint(data []byte, value uint64) []byte { return binary.AppendUvarint(data, value) }

// AppendString appends the length of value as a varint, then value.
func AppendString(data []byte, value string) []byte {
	return append(AppendVarint(data, uint64(len(value))), value...)
}

// AppendFlags appends up to 8 booleans as one byte, the first in bit 0.
func AppendFlags(data []byte, flags ...bool) []byte {
	var value byte
	for index, flag := range flags {
		if flag {
			value |= 1 << index
		}
	}
	return append(data, value)
}

// Decoder consumes fields from a byte slice. After the first failure every
// method returns a zero value, and Err reports the failure.
type Decoder struct {
	data []byte
	err  error
}

// NewDecoder returns a decoder that reads data.
func NewDecoder(data []byte) *Decoder { return &Decoder{data: data} }

// Err returns the first failure.
func (d *Decoder) Err() error { return d.err }

// Finish returns the first failure, or an error if input remains.
func (d *Decoder) Finish() error {
	if len(d.data) > 0 {
		d.Fail(fmt.Errorf("%d bytes follow the last field", len(d.data)))
	}
	return d.err
}

// Fail records err unless an earlier failure exists.
func (d *Decoder) Fail(err error) {
	if d.err == nil {
		d.data = nil
		d.err = err
	}
}

// Remaining returns the unread input.
func (d *Decoder) Remaining() []byte { return d.data }

// ReadBytes returns the next length bytes without copying them.
func (d *Decoder) ReadBytes(length uint64) []byte {
	if length > uint64(len(d.data)) {
		d.Fail(fmt.Errorf("field of %d bytes exceeds the remaining %d bytes", length, len(d.data)))
		return nil
	}
	field := d.data[:length:length]
	d.data = d.data[length:]
	return field
}

// ReadUint8 reads 1 byte.
func (d *Decoder) ReadUint8() uint8 {
	if field := d.ReadBytes(1); field != nil {
		return field[0]
	}
	return 0
}

// ReadUint32 reads 4 bytes.
func (d *Decoder) ReadUint32() uint32 {
	if field := d.ReadBytes(4); field != nil {
		return binary.LittleEndian.Uint32(field)
	}
	return 0
}

// ReadUint64 reads 8 bytes.
func (d *Decoder) ReadUint64() uint64 {
	if field := d.ReadBytes(8); field != nil {
		return binary.LittleEndian.Uint64(field)
	}
	return 0
}

// ReadVarint reads a field written by AppendVarint.
func (d *Decoder) ReadVarint() uint64 {
	value, length := binary.Uvarint(d.data)
	if length <= 0 {
		d.Fail(errors.New("varint is truncated or exceeds 64 bits"))
		return 0
	}
	d.data = d.data[length:]
	return value
}

// ReadString reads a field written by AppendString.
func (d *Decoder) ReadString() string { return string(d.ReadBytes(d.ReadVarint())) }

// ReadFlags reads a field written by AppendFlags and fails on an unknown bit.
func (d *Decoder) ReadFlags(flags ...*bool) {
	value := d.ReadUint8()
	if value>>len(flags) != 0 {
		d.Fail(fmt.Errorf("flags %#x contain an unknown bit", value))
	}
	for index, flag := range flags {
		*flag = value>>index&1 == 1
	}
}

package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
)

const metadataMagicAndVersion = "CSMD\x01\x00\x00\x00"

// EncodeMetadata returns the content of an identity, projection or cluster map file:
// "CSMD", the format version (4 bytes), number (8: the epoch, the map version, or 0), the
// JSON payload, and the CRC-64/NVME of all that (8). Integers are little-endian.
func EncodeMetadata(number uint64, payload []byte) []byte {
	data := append(codec.AppendUint64([]byte(metadataMagicAndVersion), number), payload...)
	return codec.AppendUint64(data, uint64(checksum.Compute(data)))
}

// DecodeMetadata is the inverse of EncodeMetadata.
func DecodeMetadata(data []byte) (number uint64, payload []byte, err error) {
	const headerBytes, checksumBytes = len(metadataMagicAndVersion) + 8, 8
	end := len(data) - checksumBytes
	if end < headerBytes || !bytes.HasPrefix(data, []byte(metadataMagicAndVersion)) {
		return 0, nil, fmt.Errorf("%d bytes have no header of format version 1", len(data))
	}
	if uint64(checksum.Compute(data[:end])) != binary.LittleEndian.Uint64(data[end:]) {
		return 0, nil, errors.New("checksum mismatch")
	}
	return binary.LittleEndian.Uint64(data[len(metadataMagicAndVersion):]), data[headerBytes:end], nil
}

// ReadMetadataFile reads and decodes a file, and counts it if it is damaged.
func (d *Disk) ReadMetadataFile(path string) (number uint64, payload []byte, err error) {
	data, err := d.ReadFile(path)
	if err != nil {
		return 0, nil, err
	}
	number, payload, err = DecodeMetadata(data)
	if err != nil {
		d.set.config.ChecksumErrors.Add(1)
		d.set.logger.Warn("metadata file is damaged", "path", path, "error", err)
		return 0, nil, fmt.Errorf("read %s: %w", path, err)
	}
	return number, payload, nil
}

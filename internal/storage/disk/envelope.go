package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
)

const (
	metadataMagic     = "CSMD"
	baseFormatVersion = 1
	// packFormatVersion has the same layout. It marks the identity of a server that has packs.
	packFormatVersion = 2
	// recyclingFormatVersion marks that of a server that also overwrites archived segments.
	recyclingFormatVersion = 3
)

// EncodeMetadata returns the content of an identity, projection or cluster map file:
// "CSMD", the format version (4 bytes), number (8: the epoch, the map version, or 0), the
// JSON payload, and the CRC-64/NVME of all that (8). Integers are little-endian.
func EncodeMetadata(number uint64, payload []byte) []byte {
	return encodeEnvelope(baseFormatVersion, number, payload)
}

func encodeEnvelope(version uint32, number uint64, payload []byte) []byte {
	data := append(codec.AppendUint64(codec.AppendUint32([]byte(metadataMagic), version), number), payload...)
	return codec.AppendUint64(data, uint64(checksum.Compute(data)))
}

// DecodeMetadata is the inverse of EncodeMetadata.
func DecodeMetadata(data []byte) (number uint64, payload []byte, err error) {
	const numberOffset = len(metadataMagic) + 4
	const headerBytes, checksumBytes = numberOffset + 8, 8
	end := len(data) - checksumBytes
	if end < headerBytes || !bytes.HasPrefix(data, []byte(metadataMagic)) {
		return 0, nil, fmt.Errorf("%d bytes have no header", len(data))
	}
	if version := binary.LittleEndian.Uint32(data[len(metadataMagic):]); version < baseFormatVersion || version > recyclingFormatVersion {
		return 0, nil, fmt.Errorf("format version is %d, expected %d to %d", version, baseFormatVersion, recyclingFormatVersion)
	}
	if uint64(checksum.Compute(data[:end])) != binary.LittleEndian.Uint64(data[end:]) {
		return 0, nil, errors.New("checksum mismatch")
	}
	return binary.LittleEndian.Uint64(data[numberOffset:]), data[headerBytes:end], nil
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

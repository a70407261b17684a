package cluster

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"

	"github.com/rivenmoor/chainstore/internal/base/codec"
)

const bundleVersion = 1

// Bundle is an immutable, compressed run of consecutive projections. A History needs only its table,
// so old epochs cost neither a file nor a decoded projection each. See journal/many-epochs.md.
//
// The encoding has no checksum of its own:
//
//	version u8 | first epoch varint | epoch count varint | table | DEFLATE of each projection as a string
//	table, per epoch: checksum u64 | has_grants u8 | seal count varint | per seal: epoch varint, length varint, is_final u8
type Bundle struct {
	// FirstEpoch and LastEpoch are both included.
	FirstEpoch, LastEpoch uint64

	encoded, table, compressed []byte
}

// newBundle encodes projections, which are consecutive and not empty.
func newBundle(projections []*Projection) *Bundle {
	encoded := codec.AppendVarint(codec.AppendVarint([]byte{bundleVersion}, projections[0].Epoch), uint64(len(projections)))
	var content []byte
	for _, projection := range projections {
		encoded = codec.AppendFlags(codec.AppendUint64(encoded, projection.id.Checksum), len(projection.Grants) > 0)
		encoded = codec.AppendVarint(encoded, uint64(len(projection.Seals)))
		for _, seal := range projection.Seals {
			encoded = codec.AppendFlags(codec.AppendVarint(codec.AppendVarint(encoded, seal.Epoch), seal.Length), seal.IsFinal())
		}
		content = codec.AppendString(content, string(projection.encoded))
	}
	// The level is valid and a Buffer cannot fail, so these calls return no error.
	buffer := bytes.NewBuffer(encoded)
	writer, _ := flate.NewWriter(buffer, flate.BestSpeed)
	_, _ = writer.Write(content)
	_ = writer.Close()
	bundle, err := DecodeBundle(bytes.Clone(buffer.Bytes()))
	if err != nil {
		panic(fmt.Sprintf("cluster: bundle from epoch %d: %v", projections[0].Epoch, err))
	}
	return bundle
}

// DecodeBundle decodes the result of Bundle.Encoded, which it retains. The caller has verified a checksum of it.
func DecodeBundle(encoded []byte) (*Bundle, error) {
	decoder := codec.NewDecoder(encoded)
	if version := decoder.ReadUint8(); version != bundleVersion {
		return nil, fmt.Errorf("bundle version is %d, expected %d", version, bundleVersion)
	}
	b := &Bundle{FirstEpoch: decoder.ReadVarint(), encoded: encoded}
	b.LastEpoch = b.FirstEpoch + decoder.ReadVarint() - 1
	if b.FirstEpoch == 0 || b.LastEpoch < b.FirstEpoch {
		return nil, fmt.Errorf("bundle has epochs %d to %d", b.FirstEpoch, b.LastEpoch)
	}
	b.table = decoder.Remaining()
	compressed, err := b.scanTable(func(uint64, bool) {}, func(uint64, SealedLength) {})
	if err != nil {
		return nil, fmt.Errorf("bundle from epoch %d: %w", b.FirstEpoch, err)
	}
	b.compressed = compressed
	return b, nil
}

// Encoded returns the stored form. The caller must not modify it.
func (b *Bundle) Encoded() []byte { return b.encoded }

// ListProjections decodes the projections of b from firstEpoch on.
func (b *Bundle) ListProjections(firstEpoch uint64) []*Projection {
	return b.decodeRange(firstEpoch, b.LastEpoch)
}

// scanTable calls addEpoch for each epoch, and then setSeal for each seal that it states. It returns the bytes after the table.
func (b *Bundle) scanTable(addEpoch func(checksum uint64, hasGrants bool), setSeal func(epoch uint64, seal SealedLength)) ([]byte, error) {
	decoder := codec.NewDecoder(b.table)
	for number := b.FirstEpoch; number <= b.LastEpoch && decoder.Err() == nil; number++ {
		checksum := decoder.ReadUint64()
		var hasGrants bool
		decoder.ReadFlags(&hasGrants)
		addEpoch(checksum, hasGrants)
		for sealCount := decoder.ReadVarint(); sealCount > 0 && decoder.Err() == nil; sealCount-- {
			epoch := decoder.ReadVarint()
			seal := SealedLength{Bytes: decoder.ReadVarint()}
			decoder.ReadFlags(&seal.IsFinal)
			if epoch == 0 || epoch >= number {
				return nil, fmt.Errorf("epoch %d seals epoch %d", number, epoch)
			}
			setSeal(epoch, seal)
		}
	}
	return decoder.Remaining(), decoder.Err()
}

// decodeRange returns the projections from epoch first to epoch last, which are both in b.
// It panics if they are invalid, because a checksum has shown that newBundle wrote them.
func (b *Bundle) decodeRange(first, last uint64) (projections []*Projection) {
	content, err := io.ReadAll(flate.NewReader(bytes.NewReader(b.compressed)))
	decoder := codec.NewDecoder(content)
	for number := b.FirstEpoch; number <= last && err == nil; number++ {
		encoded := decoder.ReadBytes(decoder.ReadVarint())
		if number >= first {
			var projection *Projection
			projection, err = DecodeProjection(encoded)
			projections = append(projections, projection)
		}
	}
	if err != nil {
		panic(fmt.Sprintf("cluster: bundle from epoch %d: %v", b.FirstEpoch, err))
	}
	return projections
}

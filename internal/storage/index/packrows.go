package index

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// PackRows is what a catalog has of one pack.
type PackRows struct {
	// Encoded has the rows in the order of their keys.
	Encoded [][]byte
	// RunsEnd is the position after the last run and its payloads.
	RunsEnd uint64
	// NextKey is nil, or the key at which a scan that has reached its limit continues.
	NextKey []byte
}

// CollectPackRows scans up to scanLimit rows of the catalog, from firstKey on, for those of the pack of packRange of log.
func CollectPackRows(rows Iterator, log cluster.EpochID, packRange rangeset.Range, firstKey []byte, scanLimit int) (found PackRows, err error) {
	for isValid := rows.SeekGE(firstKey); isValid && rows.Key()[0] < FirstUnusedTable; isValid = rows.Next() {
		if scanLimit == 0 {
			found.NextKey = bytes.Clone(rows.Key())
			break
		}
		scanLimit--
		run, err := decodeCatalogValue(rows.Value())
		if err != nil {
			return PackRows{}, err
		}
		if !run.isOfPack(log, packRange) {
			continue
		}
		found.Encoded = append(found.Encoded, appendEncodedRow(nil, rows.Key(), run.appendDescriptor(nil)))
		found.RunsEnd = max(found.RunsEnd, run.Offset+run.Length)
		if table(rows.Key()[0]).hasPayloads() {
			found.RunsEnd = max(found.RunsEnd, run.LocatePayload(run.Range.End))
		}
	}
	return found, rows.Error()
}

// ComputeDigest covers the names and keys of p. It omits the rows of request IDs, because
// a catalog that was rebuilt from the runs also has those of acknowledged requests.
func (p PackRows) ComputeDigest() (digest cluster.RowDigest) {
	hash := sha256.New()
	for _, row := range p.Encoded {
		decoder := codec.NewDecoder(row)
		if key := decoder.ReadBytes(decoder.ReadVarint()); table(key[0]) != tableSequences {
			hash.Write(codec.AppendString(nil, string(key)))
			digest.RowCount++
		}
	}
	if digest.RowCount > 0 {
		digest.SHA256 = hex.EncodeToString(hash.Sum(nil))
	}
	return digest
}

// DecodePackRows returns the summary of encoded, the concatenated rows that another server has of the pack of packRange of log.
func DecodePackRows(encoded []byte, log cluster.EpochID, packRange rangeset.Range) (*Summary, error) {
	for decoder := codec.NewDecoder(encoded); len(decoder.Remaining()) > 0; {
		key, value := decoder.ReadBytes(decoder.ReadVarint()), decoder.ReadBytes(decoder.ReadVarint())
		run, err := decodeDescriptor(value)
		if decoder.Err() != nil || err != nil || !run.isOfPack(log, packRange) || !bytes.HasSuffix(key, appendRunID(nil, &run)) || key[0] >= FirstUnusedTable {
			return nil, fmt.Errorf("%w: the row with key %q is not one of range %v of log %v", ErrCorrupt, key, packRange, log)
		}
	}
	return NewSummary(log, packRange, 0, encoded), nil
}

// IsCataloged reports whether the catalog has every row of s.
func (s *Summary) IsCataloged(rows Iterator) bool {
	for key := range s.Rows() {
		if !rows.SeekGE(key) || !bytes.Equal(rows.Key(), key) {
			return false
		}
	}
	return true
}

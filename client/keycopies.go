package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/client/ordering"
)

// keyCopy is a record with the key, length and checksum of first. Only heads of earlier releases
// store a key twice, so these are few.
type keyCopy struct{ record, first ordering.Record }

// addRecord gives r to merger, unless it must wait for addKeyCopies.
func (s *prefixScanner) addRecord(merger *ordering.Merger, r ordering.Record) error {
	first, hasEarlier, err := merger.LocateFirstCopy(&r)
	switch {
	case err != nil:
		return err
	case hasEarlier:
		s.keyCopies = append(s.keyCopies, keyCopy{r, first})
		return nil
	}
	return merger.Add(r)
}

// addKeyCopies gives merger the records that addRecord held back. It then drops only those whose bytes are equal.
func (s *prefixScanner) addKeyCopies(ctx context.Context, merger *ordering.Merger) error {
	for ; len(s.keyCopies) > 0; s.keyCopies = s.keyCopies[1:] {
		suspected := &s.keyCopies[0]
		err := s.distinguishCopy(ctx, suspected)
		if errors.Is(err, ErrDataLost) {
			// Equality is unprovable. The loss is reported if the lost blob is selected.
			suspected.record.Distinguish(fmt.Sprint(suspected.record.File, " ", suspected.record.Offset))
		} else if err != nil {
			return err
		}
		if err := merger.Add(suspected.record); err != nil {
			return err
		}
	}
	s.keyCopies = nil
	return nil
}

func (s *prefixScanner) distinguishCopy(ctx context.Context, suspected *keyCopy) error {
	first, err := s.readRecord(ctx, &suspected.first)
	if err != nil {
		return err
	}
	defer first.Release()
	second, err := s.readRecord(ctx, &suspected.record)
	if err != nil {
		return err
	}
	defer second.Release()
	if !bytes.Equal(first.Bytes, second.Bytes) {
		suspected.record.Distinguish(string(second.Bytes))
	}
	return nil
}

func (s *prefixScanner) readRecord(ctx context.Context, r *ordering.Record) (*buffer.Buffer, error) {
	blob, err := parseFileRange(r.File, int64(r.Offset), int64(r.Length))
	if err != nil {
		return nil, err
	}
	return s.client.readPiece(ctx, blob)
}

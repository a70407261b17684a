package protocol

import (
	"errors"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/record"
)

func TestOnlyAClientThatAcceptsStreamPartsGetsThem(t *testing.T) {
	blob := record.Entry{Record: record.Record{Kind: record.KindAppend, Length: 1}}
	part := blob
	part.Attributes = new(record.Part).Append(nil, 1)
	request := ListRequest{Query: Query{Kind: QueryChunks}}
	if err := request.CheckStreamParts([]record.Entry{blob}); err != nil {
		t.Errorf("error for a blob = %v, expected none", err)
	}
	if err := request.CheckStreamParts([]record.Entry{blob, part}); !errors.Is(err, InvalidArgument) {
		t.Errorf("error for a part = %v, expected invalid argument", err)
	}
	request.AcceptsStreamParts = true
	if err := request.CheckStreamParts([]record.Entry{blob, part}); err != nil {
		t.Errorf("error with accepts_stream_parts = %v, expected none", err)
	}
}

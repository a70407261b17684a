package httpapi

import (
	"bufio"
	"errors"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestOmissionWaitsForTheEndOfALine(t *testing.T) {
	var body strings.Builder
	lines := blobLineWriter{output: bufio.NewWriter(&body)}
	firstError := lines.writeBlob(client.Blob{File: "f", Data: []byte("a"), Remaining: 1})
	lines.addOmission(protocol.Errorf(protocol.DataLost, "parts 3 to 4"))
	err := errors.Join(firstError, lines.writeBlob(client.Blob{File: "f", Data: []byte("b")}), lines.writeBlob(client.Blob{File: "f", Offset: 9}), lines.output.Flush())
	const expected = `{"file":"f","offset":0,"data":"YWI="}` + "\n" + `{"omitted":"parts 3 to 4"}` + "\n" + `{"file":"f","offset":9,"data":""}` + "\n"
	if err != nil || body.String() != expected {
		t.Errorf("body = %q, %v; expected %q", body.String(), err, expected)
	}
}

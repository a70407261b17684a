package transport

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestLocalCallHandsOverItsResultAndKeepsNoMemory(t *testing.T) {
	const sizeBytes = 1 << 20
	server := NewServer(platform.System{}, slog.Default())
	start := func() (call *LocalCall, request *Request) {
		call = server.StartLocal(7, protocol.TypeRead, platform.System{}.NewSignal(), func(started *Request) { request = started })
		if err := request.ReserveResponse(sizeBytes); err != nil || call.IsDone() || request.Caller().ID != 7 {
			t.Fatalf("new call: error=%v isDone=%t caller=%d, expected a pending call of caller 7", err, call.IsDone(), request.Caller().ID)
		}
		return call, request
	}

	call, request := start()
	expected := buffer.Get(sizeBytes)
	request.Reply([]byte("checksum"), expected)
	if actual, err := call.Finish(); actual != expected || err != nil {
		t.Errorf("reply = %p, %v; expected the buffer %p", actual, err, expected)
	}

	call, request = start()
	request.Fail(&protocol.Error{Code: protocol.NotFound, HasUnidentifiedLoss: true})
	if _, err := call.Finish(); !errors.Is(err, protocol.NotFound) || !protocol.AsError(err).HasUnidentifiedLoss {
		t.Errorf("refusal = %#v, expected not_found with HasUnidentifiedLoss", err)
	}

	call, request = start()
	if _, err := call.Finish(); !errors.Is(err, ErrTimeout) || !request.Caller().IsCanceled() {
		t.Errorf("abandoned call: error=%v isCanceled=%t, expected ErrTimeout and true", err, request.Caller().IsCanceled())
	}
	request.Reply(nil, expected)
	if usedBytes := server.Admission.SumStatus().UsedBytes; usedBytes != 0 || expected.Bytes != nil {
		t.Errorf("usedBytes=%d isReleased=%t, expected 0 and true", usedBytes, expected.Bytes == nil)
	}
}

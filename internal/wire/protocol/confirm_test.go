package protocol

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

func TestConfirmationsRoundTrip(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		request := ConfirmRequest{Epoch: cluster.EpochID{Number: random.Uint64(), Checksum: random.Uint64()}, HasWatermark: seed%2 == 0}
		if request.HasWatermark {
			request.Watermark = random.Uint64()
		} else if !bytes.Equal(request.Append(nil), AppendEpoch(nil, request.Epoch)) {
			t.Fatalf("seed=%d: a request without a watermark is not the bare epoch that older releases expect", seed)
		}
		answer := ConfirmAnswer{ConfirmResponse(seed % 3), request.Watermark, request.HasWatermark}
		var actualRequest ConfirmRequest
		var actualAnswer ConfirmAnswer
		if actualRequest.Decode(request.Append(nil)) != nil || actualAnswer.Decode(answer.Append(nil)) != nil || actualRequest != request || actualAnswer != answer {
			t.Fatalf("seed=%d: decoded %+v and %+v, expected %+v and %+v", seed, actualRequest, actualAnswer, request, answer)
		}
	}
}

func FuzzConfirmation(f *testing.F) {
	for _, sizeBytes := range []int{0, 1, 5, 9, 16, 20, 24, 25} {
		f.Add(bytes.Repeat([]byte{2}, sizeBytes))
	}
	f.Add([]byte{3})
	f.Fuzz(func(t *testing.T, body []byte) {
		var request ConfirmRequest
		var answer ConfirmAnswer
		if request.Decode(body) == nil && !bytes.Equal(request.Append(nil), body) {
			t.Errorf("request %x was decoded as %+v", body, request)
		}
		if answer.Decode(body) == nil && (answer.Response > ConfirmServing || !bytes.Equal(answer.Append(nil), body)) {
			t.Errorf("answer %x was decoded as %+v", body, answer)
		}
	})
}

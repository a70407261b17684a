package history

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/anishathalye/porcupine"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// objectModel is a write-once register. Its state is the checksum, or zero.
var objectModel = porcupine.Model{
	Init: func() any { return uint64(0) },
	Step: func(state, input, _ any) (bool, any) {
		o, _ := input.(Operation)
		value := uint64(o.Checksum)
		switch {
		case o.Kind != KindPutObject:
			return state == uint64(o.Result.Checksum), state
		case o.Error == protocol.Written:
			return state != uint64(0) && state != value, state
		case state == uint64(0):
			return true, value
		default:
			return state == value || o.Error != "", state
		}
	},
}

func TestObjectCheckAgreesWithPorcupine(t *testing.T) {
	verdictCounts := map[bool]int{}
	for seed := range uint64(20_000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var operations []Operation
		var calls []porcupine.Operation
		for range 1 + random.IntN(6) {
			put := newPut(random.Uint64N(3))
			get := newGet(random.Uint64N(2))
			o := []Operation{put, withError(put, protocol.Written), withError(put, protocol.Unavailable), get, withError(get, protocol.NotFound)}[random.IntN(5)]
			o.Start = random.Int64N(10)
			o.End = o.Start + random.Int64N(6)
			call := porcupine.Operation{Input: o, Call: o.Start, Return: o.End}
			if o.Error == protocol.Unavailable {
				call.Return = math.MaxInt64
			}
			operations = append(operations, o)
			calls = append(calls, call)
		}
		err := Check(operations, 0).Err()
		expected := porcupine.CheckOperations(objectModel, calls)
		if actual := err == nil; actual != expected {
			t.Fatalf("seed=%d: is_linearizable = %t, expected %t: %v\n%+v", seed, actual, expected, err, operations)
		}
		verdictCounts[expected]++
	}
	if verdictCounts[true] < 1000 || verdictCounts[false] < 1000 {
		t.Errorf("verdict counts = %v, expected at least 1000 of each", verdictCounts)
	}
}

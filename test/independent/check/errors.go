package check

import "github.com/rivenmoor/chainstore/test/independent/history"

// checkErrors rejects outcomes that no request of the load can deserve, such as data_lost.
func (x *index) checkErrors(verdict *Verdict) {
	for _, operation := range x.Operations {
		verdict.require(isOutcomePossible(operation), "unexpected outcome: %v", operation)
	}
}

func isOutcomePossible(operation *history.Operation) bool {
	switch operation.Outcome {
	case history.OK:
		return true
	case history.WrongEpoch:
		return operation.Epoch != 0
	case history.InvalidArgument:
		return operation.Key != ""
	case history.Unwritten:
		return operation.Kind == history.Read
	case history.NotFound:
		return operation.Kind == history.Get
	case history.Written:
		return operation.Kind == history.Write || operation.Kind == history.Put
	default:
		return operation.Outcome.IsTransient()
	}
}

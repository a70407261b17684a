package load

import (
	"fmt"
	"path"

	"github.com/rivenmoor/chainstore/test/independent/history"
	"github.com/rivenmoor/chainstore/test/independent/payload"
)

// namesPerDirectory bounds the length of an object listing.
const namesPerDirectory = 100

// raceOnObject sends a get and two puts with one new name, and equal or colliding payloads.
func (w *worker) raceOnObject() {
	directory := fmt.Sprintf("%s%s-%d/", w.Target.ObjectRoot(), w.name, w.nameCount/namesPerDirectory)
	first := history.Operation{Kind: history.Put, Name: directory + w.newName(), Payload: payload.NewColliding(w.random, w.drawObjectSize())}
	second := first
	second.Payload = w.drawCompetitor(first.Payload)
	results := w.executeConcurrently(w.routeToS3(history.Operation{Kind: history.Get, Name: first.Name}), w.routeToS3(first), w.routeToS3(second))
	w.publish(&w.puts, results[1:]...)
	w.putAttempts.add(w.random, results[1])
}

// routeToS3 selects S3 for one request in three, if the cluster has it.
func (w *worker) routeToS3(request history.Operation) history.Operation {
	if len(w.Target.S3Endpoints) > 0 && request.Interface == "" && w.random.IntN(3) == 0 {
		request.Interface = history.S3
	}
	return request
}

func (w *worker) repeatPut() {
	if original, ok := w.putAttempts.draw(w.random); ok {
		w.execute(w.routeToS3(history.Operation{Kind: history.Put, Name: original.Name, Payload: w.drawCompetitor(original.Payload)}))
	}
}

// getObject reads an object. The CLI must overwrite a local file that has its size and checksum.
func (w *worker) getObject() {
	original, ok := w.putAttempts.draw(w.random)
	if !ok {
		return
	}
	request := history.Operation{Kind: history.Get, Name: original.Name}
	if w.random.IntN(5) == 0 {
		request.Interface = history.CLI
		request.Payload = payload.NewColliding(w.random, original.Payload.Size)
	}
	w.execute(w.routeToS3(request))
}

func (w *worker) listObjects() {
	if original, ok := w.puts.draw(w.random); ok {
		w.execute(w.routeToS3(history.Operation{Kind: history.ListObjects, Name: path.Dir(original.Name) + "/"}))
	}
}

package transfer

import (
	"iter"
	"strings"

	"github.com/rivenmoor/chainstore/client"
)

// treeObject is an object of a recursive listing.
type treeObject struct {
	client.Object
	// isAlsoDirectory is true for "a" if "a/b" exists. Both cannot be local files.
	isAlsoDirectory bool
}

// markDirectoryConflicts sets isAlsoDirectory in objects, which are sorted by name.
// Names such as "a.txt" sort between "a" and "a/b", so it delays an object for as long
// as its name is a prefix of the current one.
func markDirectoryConflicts(objects iter.Seq2[client.Object, error]) iter.Seq2[treeObject, error] {
	return func(yield func(treeObject, error) bool) {
		// Invariant: each name in pending is a prefix of the next.
		var pending []treeObject
		yieldUnrelated := func(name string) bool {
			for len(pending) > 0 && !strings.HasPrefix(name, pending[len(pending)-1].Name) {
				if !yield(pending[len(pending)-1], nil) {
					return false
				}
				pending = pending[:len(pending)-1]
			}
			return true
		}
		for object, err := range objects {
			if err != nil {
				yield(treeObject{}, err)
				return
			}
			if !yieldUnrelated(object.Name) {
				return
			}
			for index := range pending {
				if strings.HasPrefix(object.Name[len(pending[index].Name):], "/") {
					pending[index].isAlsoDirectory = true
				}
			}
			pending = append(pending, treeObject{Object: object})
		}
		yieldUnrelated("")
	}
}

package transfer

import (
	"maps"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/client"
)

func TestMarkDirectoryConflicts(t *testing.T) {
	expected := map[string]bool{
		"a": true, "a.txt": true, "a.txt/c": false, "a/b": true, "a/b/c/d": false, "ab": false, "b": false, "b.txt": false, "b0/c": false,
	}
	actual := map[string]bool{}
	for object, err := range markDirectoryConflicts(func(yield func(client.Object, error) bool) {
		for _, name := range slices.Sorted(maps.Keys(expected)) {
			yield(client.Object{Name: name}, nil)
		}
	}) {
		if _, isRepeated := actual[object.Name]; err != nil || isRepeated {
			t.Fatalf("object %q: error = %v, isRepeated = %t", object.Name, err, isRepeated)
		}
		actual[object.Name] = object.isAlsoDirectory
	}
	if !maps.Equal(actual, expected) {
		t.Errorf("isAlsoDirectory = %v, expected %v", actual, expected)
	}
}

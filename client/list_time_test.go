package client

import (
	"slices"
	"testing"
)

func TestCollapseDirectoriesResumesAsServersDo(t *testing.T) {
	names := []string{"run/a", "run/a.txt", "run/a/1", "run/a/2/x", "run/b/1", "run/c"}
	for after, expected := range map[string][]string{
		"":        {"run/a", "run/a.txt", "run/a/", "run/b/", "run/c"},
		"run/a/":  {"run/b/", "run/c"},
		"run/a/1": {"run/b/", "run/c"},
	} {
		var actual []string
		emit := collapseDirectories("run/", after, func(object Object) error {
			actual = append(actual, object.Name)
			return nil
		})
		for _, name := range names {
			_ = emit(Object{Name: name})
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("after=%q: names = %q, expected %q", after, actual, expected)
		}
	}
}

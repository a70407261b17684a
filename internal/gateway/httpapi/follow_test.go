package httpapi

import (
	"errors"
	"math/rand/v2"
	"net/url"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/client"
)

func TestPositionSurvivesAQuery(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for length := 1; length < 200; length++ {
		var actual []int
		expected := random.Perm(length)
		text, err := encodePosition(expected)
		if err := errors.Join(err, decodePosition(text, &actual)); err != nil || !slices.Equal(actual, expected) || url.QueryEscape(text) != text {
			t.Fatalf("%q decodes to %v, %v; expected %v", text, actual, err, expected)
		}
		if err := decodePosition(text[:1+random.IntN(len(text)/2)], &actual); !errors.Is(err, client.ErrInvalidArgument) {
			t.Fatalf("error for a truncated position = %v, expected invalid argument", err)
		}
	}
}

func FuzzDecodePosition(f *testing.F) {
	for _, position := range []any{client.Position{}, client.ObjectPosition{}} {
		text, _ := encodePosition(position) // Every position has an encoding.
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, position := range []any{&client.Position{}, &client.ObjectPosition{}} {
			err := decodePosition(text, position)
			if err == nil {
				text, encodeError := encodePosition(position)
				err = errors.Join(encodeError, decodePosition(text, position))
			} else if errors.Is(err, client.ErrInvalidArgument) {
				continue
			}
			if err != nil {
				t.Errorf("%T: %v", position, err)
			}
		}
	})
}

package cli

import (
	"errors"
	"testing"

	"github.com/rivenmoor/chainstore/client"
)

func TestUnrepairedBytesBesideAnIntactServerAreNotLost(t *testing.T) {
	newReport := func(chain int, unrepairedBytes uint64, lost *client.Losses) verifyReport {
		return verifyReport{client.VerifyResult{Chain: chain, Done: true, UnrepairedBytes: unrepairedBytes}, lost}
	}
	intact, unrepaired := newReport(0, 0, nil), newReport(0, 4096, &client.Losses{})
	for name, testCase := range map[string]struct {
		reports  []verifyReport
		expected error
	}{
		"no damage":             {[]verifyReport{intact, intact}, nil},
		"intact peer":           {[]verifyReport{unrepaired, intact}, client.ErrUnavailable},
		"no intact peer":        {[]verifyReport{unrepaired, unrepaired}, client.ErrDataLost},
		"listed loss":           {[]verifyReport{newReport(0, 4096, &client.Losses{UnidentifiedBytes: 4096}), intact}, client.ErrDataLost},
		"unknown losses":        {[]verifyReport{newReport(0, 4096, nil), intact}, client.ErrDataLost},
		"loss in another chain": {[]verifyReport{unrepaired, intact, newReport(1, 4096, &client.Losses{})}, client.ErrDataLost},
	} {
		if actual := checkRemainingDamage(testCase.reports); !errors.Is(actual, testCase.expected) {
			t.Errorf("%s: error = %v, expected %v", name, actual, testCase.expected)
		}
	}
}

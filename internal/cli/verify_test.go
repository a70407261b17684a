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
	lostFile := newReport(1, 4096, &client.Losses{Files: []client.LostRange{{File: "a/file", Length: 1}}})
	lostObject := newReport(0, 4096, &client.Losses{Objects: []string{"a/object"}})
	lostEpoch := verifyReport{VerifyResult: client.VerifyResult{Done: true, LostEpochs: []uint64{2}}}
	for name, testCase := range map[string]struct {
		reports  []verifyReport
		expected error
	}{
		"no damage":             {[]verifyReport{intact, intact}, nil},
		"intact peer":           {[]verifyReport{unrepaired, intact}, client.ErrUnavailable},
		"no intact peer":        {[]verifyReport{unrepaired, unrepaired}, client.ErrUnavailable},
		"lost file":             {[]verifyReport{lostFile, lostFile}, client.ErrDataLost},
		"lost object":           {[]verifyReport{lostObject, lostObject}, client.ErrDataLost},
		"lost epoch":            {[]verifyReport{unrepaired, lostEpoch}, client.ErrDataLost},
		"listed loss":           {[]verifyReport{newReport(0, 4096, &client.Losses{UnidentifiedBytes: 4096}), intact}, client.ErrDataLost},
		"unknown losses":        {[]verifyReport{newReport(0, 4096, nil), intact}, client.ErrDataLost},
		"loss in another chain": {[]verifyReport{unrepaired, intact, lostFile}, client.ErrDataLost},
	} {
		if actual := checkRemainingDamage(testCase.reports); !errors.Is(actual, testCase.expected) {
			t.Errorf("%s: error = %v, expected %v", name, actual, testCase.expected)
		}
	}
}

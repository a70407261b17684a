package cli

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

func TestParseLastEpochsReadsWhatAnErrorPrints(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		chainID, expected := random.Uint32(), cluster.EpochID{Number: 1 + random.Uint64N(1<<40), Checksum: random.Uint64() >> random.IntN(64)}
		if actual, err := parseLastEpochs([]string{fmt.Sprintf("%d=%v", chainID, expected)}); err != nil || actual[chainID] != expected {
			t.Fatalf("seed=%d: epochs = %v, %v; expected %v for chain %d", seed, actual, err, expected, chainID)
		}
	}
}

func FuzzParseLastEpochs(f *testing.F) {
	for _, text := range []string{"3=17/9f64cd9babeadc27", "3=17", "=1/0", "0=0/0", "-1=1/1"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		epochs, err := parseLastEpochs([]string{text})
		for _, epoch := range epochs {
			if err != nil || epoch.Number == 0 {
				t.Errorf("%q gives the epoch %v, %v", text, epoch, err)
			}
		}
	})
}

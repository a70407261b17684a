package admin

import (
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/cluster"
)

func TestForecastReplacement(t *testing.T) {
	m := cluster.NewMap("test", [][]cluster.Server{{{Name: "a"}, {Name: "b"}, {Name: "c"}}})
	expectForecast := func(name, expected string) {
		t.Helper()
		m.Chains[0].FindServer(name).State = cluster.ServerLost
		if actual := forecastReplacement(m, name); !strings.Contains(actual, expected) {
			t.Errorf("forecast for %s = %q, expected %q", name, actual, expected)
		}
	}
	m.Spares = []cluster.Server{{Name: "spare"}}
	expectForecast("a", "admin replace a")
	m.SpareDelaySeconds = 1
	expectForecast("a", "spare spare replaces it automatically")
	expectForecast("a", "already has a replacement")
	expectForecast("b", "admin add-spare")
}

package bench

import (
	"math"
	"math/rand/v2"
	"sort"
	"strconv"
)

// prefixTable distributes appends over prefixes whose popularity follows a Zipf law.
type prefixTable struct {
	names []string
	// cumulativeWeights[i] is the total weight of names[0] to names[i].
	cumulativeWeights []float64
	// connectionNames has the prefix of each connection, unless there are more prefixes than connections.
	connectionNames []string
}

func newPrefixTable(parent string, prefixCount, connectionCount int, exponent float64) *prefixTable {
	table := &prefixTable{}
	total := 0.0
	for rank := range prefixCount {
		total += math.Pow(float64(rank+1), -exponent)
		table.names = append(table.names, parent+"/"+strconv.Itoa(rank))
		table.cumulativeWeights = append(table.cumulativeWeights, total)
	}
	if prefixCount <= connectionCount {
		for index := range connectionCount {
			table.connectionNames = append(table.connectionNames, table.findName((float64(index)+0.5)/float64(connectionCount)))
		}
	}
	return table
}

// choosePrefix returns the prefix of a connection's next append. Like an
// instrument, a connection keeps one prefix, and so one chain and one socket,
// unless there are more prefixes than connections.
func (t *prefixTable) choosePrefix(connection int) string {
	if t.connectionNames != nil {
		return t.connectionNames[connection]
	}
	return t.findName(rand.Float64())
}

func (t *prefixTable) findName(quantile float64) string {
	total := t.cumulativeWeights[len(t.names)-1]
	return t.names[sort.SearchFloat64s(t.cumulativeWeights, quantile*total)]
}

package cluster

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// DescribeDifference lists the values that next adds to m, as "+PATH=VALUE", and then those that it
// removes, as "-PATH=VALUE". An example is "+chains[0].servers[h1-s0].state=drained".
func (m *Map) DescribeDifference(next *Map) string {
	before, after := m.flattenValues(), next.flattenValues()
	var changes []string
	addMissing := func(sign string, values, others map[string]bool) {
		for _, value := range slices.Sorted(maps.Keys(values)) {
			if !others[value] {
				changes = append(changes, sign+value)
			}
		}
	}
	addMissing("+", after, before)
	addMissing("-", before, after)
	return strings.Join(changes, " ")
}

// flattenValues returns the set of "PATH=VALUE" of the JSON form of m. An object in an array is
// identified by its name, or else by its index.
func (m *Map) flattenValues() map[string]bool {
	values := map[string]bool{}
	var addValue func(path string, value any)
	addValue = func(path string, value any) {
		switch value := value.(type) {
		case map[string]any:
			for key, field := range value {
				addValue(strings.TrimPrefix(path+"."+key, "."), field)
			}
		case []any:
			for index, element := range value {
				if object, isObject := element.(map[string]any); isObject {
					name, _ := object["name"].(string)
					addValue(fmt.Sprintf("%s[%s]", path, cmp.Or(name, fmt.Sprint(index))), object)
				} else {
					addValue(path, element)
				}
			}
		default:
			values[fmt.Sprintf("%s=%v", path, value)] = true
		}
	}
	var root any
	encoded, _ := json.Marshal(m) // A map has only plain fields.
	decoder := json.NewDecoder(strings.NewReader(string(encoded)))
	decoder.UseNumber()
	_ = decoder.Decode(&root)
	addValue("", root)
	return values
}

package deployment

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

// document is a TOML file that knows the line of each key.
type document struct {
	path    string
	content []byte
	// keyLines is indexed by dotted key. An array of tables contributes the
	// table's index, as in "host.2.rack".
	keyLines map[string]int
}

// decode fills schema. It rejects keys that schema lacks and keys that are repeated.
func (d *document) decode(schema any) error {
	err := toml.NewDecoder(bytes.NewReader(d.content)).DisallowUnknownFields().Decode(schema)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("%s:%d: unknown key %q", d.path, line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := malformed.Position()
		lines := append(strings.Split(string(d.content), "\n"), "")
		return fmt.Errorf("%s:%d: %.200q: %w", d.path, line, strings.TrimSpace(lines[min(line, len(lines))-1]), err)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", d.path, err)
	}
	d.indexKeys()
	var root map[string]any
	if err := toml.Unmarshal(d.content, &root); err != nil {
		return fmt.Errorf("%s: %w", d.path, err)
	}
	return d.checkKeyCase("", root)
}

// checkKeyCase rejects two keys of one table that differ only in letter case, of which
// the decoder keeps only one. keyPrefix is the dotted key of value and a dot, or empty.
func (d *document) checkKeyCase(keyPrefix string, value any) error {
	switch value := value.(type) {
	case []any:
		for index, element := range value {
			if err := d.checkKeyCase(fmt.Sprintf("%s%d.", keyPrefix, index), element); err != nil {
				return err
			}
		}
	case map[string]any:
		spellings := map[string]string{}
		for _, key := range slices.Sorted(maps.Keys(value)) {
			lowercase := strings.ToLower(key)
			if other, isRepeated := spellings[lowercase]; isRepeated {
				return d.errorf(keyPrefix+lowercase, "keys %q and %q differ only in letter case, expected one of them", other, key)
			}
			spellings[lowercase] = key
			if err := d.checkKeyCase(keyPrefix+lowercase+".", value[key]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *document) indexKeys() {
	d.keyLines = map[string]int{}
	var parser unstable.Parser
	parser.Reset(d.content)
	table := ""
	tableCounts := map[string]int{}
	for parser.NextExpression() {
		expression := parser.Expression()
		var parts []string
		var line int
		for keys := expression.Key(); keys.Next(); {
			parts = append(parts, string(keys.Node().Data))
			line = parser.Shape(keys.Node().Raw).Start.Line
		}
		key := strings.ToLower(strings.Join(parts, ".")) // The decoder ignores case.
		switch expression.Kind {
		case unstable.ArrayTable:
			tableCounts[key]++
			key = fmt.Sprintf("%s.%d", key, tableCounts[key]-1)
			table = key + "."
		case unstable.Table:
			table = key + "."
		default:
			key = table + key
		}
		d.keyLines[key] = line
	}
}

func (d *document) hasKey(key string) bool { return d.keyLines[key] > 0 }

// errorf returns an error at the line of key or, if that is absent, of its table.
func (d *document) errorf(key, format string, arguments ...any) error {
	for key != "" && !d.hasKey(key) {
		key = key[:max(strings.LastIndexByte(key, '.'), 0)]
	}
	location := d.path
	if d.hasKey(key) {
		location = fmt.Sprintf("%s:%d", d.path, d.keyLines[key])
	}
	return fmt.Errorf("%s: %s", location, fmt.Sprintf(format, arguments...))
}

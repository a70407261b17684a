//go:build linux

package cli

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/alecthomas/kong"
	"github.com/pelletier/go-toml/v2"

	"github.com/rivenmoor/chainstore/internal/base/textfile"
)

// configFile is a flag that names a TOML file with values for the command's other flags.
type configFile string

// BeforeResolve is kong's hook for adding a source of flag values.
func (configFile) BeforeResolve(context *kong.Context, trace *kong.Path) error {
	path, _ := context.FlagValue(trace.Flag).(configFile)
	content, err := textfile.ReadRaw(string(path))
	if err != nil {
		return fmt.Errorf("--config: %w", err)
	}
	flags := slices.DeleteFunc(slices.Clone(context.Selected().Flags), func(flag *kong.Flag) bool { return flag == trace.Flag })
	values, err := parseConfigFile(content, filepath.Dir(string(path)), flags)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	context.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		return values[flag.Name], nil
	}))
	return nil
}

// parseConfigFile returns the value of each key, which must be the name of one of
// flags. Relative paths are resolved against directory.
func parseConfigFile(content []byte, directory string, flags []*kong.Flag) (map[string]any, error) {
	values := map[string]any{}
	if err := toml.Unmarshal(textfile.Decode(content), &values); err != nil {
		if syntaxError, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, _ := syntaxError.Position()
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		return nil, err
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		index := slices.IndexFunc(flags, func(flag *kong.Flag) bool { return flag.Name == key })
		if index < 0 {
			return nil, fmt.Errorf("unknown key %q", key)
		}
		var err error
		if values[key], err = convertConfigValue(values[key], flags[index], directory); err != nil {
			return nil, fmt.Errorf("key %q: %w", key, err)
		}
	}
	return values, nil
}

// convertConfigValue returns the text that the flag would have on a command line,
// or a list of such texts.
func convertConfigValue(value any, flag *kong.Flag, directory string) (any, error) {
	switch value := value.(type) {
	case bool, int64:
		return fmt.Sprint(value), nil
	case string:
		// The client's flags have only the placeholder, since the type would turn an empty variable into the working directory.
		isPath := flag.Tag.Type == "path" || flag.PlaceHolder == "PATH"
		if isPath && value != "" && !filepath.IsAbs(value) {
			return filepath.Abs(filepath.Join(directory, value))
		}
		return value, nil
	case []any:
		if !flag.IsSlice() {
			return nil, fmt.Errorf("value %v is an array, expected a single value", value)
		}
		var err error
		for index := 0; index < len(value) && err == nil; index++ {
			value[index], err = convertConfigValue(value[index], flag, directory)
		}
		return value, err
	}
	return nil, fmt.Errorf("value %v is not a string, an integer, a boolean or an array", value)
}

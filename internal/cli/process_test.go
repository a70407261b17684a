//go:build linux

package cli

import (
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/rivenmoor/chainstore/internal/registry/embedded"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

const minimalServerConfig = `
cluster-id = "c"
name = "s"
listen = "127.0.0.1:1"
data-dir = ["a,b", "/disk"]
registry = ["r0=127.0.0.1:2", "127.0.0.1:3"]
`

// parseProcessCommand parses arguments followed by --config with a file in directory.
func parseProcessCommand(t *testing.T, directory, config string, arguments ...string) (processCommands, error) {
	t.Helper()
	path := filepath.Join(directory, "node.toml")
	if err := os.WriteFile(path, []byte(config), 0o600); err != nil {
		t.Fatal(err)
	}
	var parsed processCommands
	_, err := kong.Must(&parsed).Parse(append(arguments, "--config", path))
	return parsed, err
}

func TestServerConfigFile(t *testing.T) {
	directory := t.TempDir()
	config := minimalServerConfig + "format-empty = true\ninsecure = false\ncredentials = \".\"\nreserve = 4096\nscrub-rate = \"1MB\"\nlog-level = \"warn\"\n"
	parsed, err := parseProcessCommand(t, directory, "\ufeff"+strings.ReplaceAll(config, "\n", "\r\n\r\n"), "server", "--name", "override")
	expected := serverCommand{
		nodeFlags: nodeFlags{Config: parsed.Server.Config, Name: "override", Credentials: directory, LogLevel: slog.LevelWarn, LogFormat: "text"},
		ClusterID: "c", Listen: "127.0.0.1:1", DataDir: []string{filepath.Join(directory, "a,b"), "/disk"},
		Registry: []string{"r0=127.0.0.1:2", "127.0.0.1:3"}, FormatEmpty: true, Reserve: 4096, PackSize: 4 << 30, SegmentSize: 256 << 20, ScrubRate: new(byteCount(1e6)),
	}
	if err != nil || !reflect.DeepEqual(parsed.Server, expected) {
		t.Errorf("command = %+v, %v; expected %+v", parsed.Server, err, expected)
	}
}

func TestRegistryConfigFile(t *testing.T) {
	parsed, err := parseProcessCommand(t, t.TempDir(), "name = 'a'\nlisten = ':1'\ndata-dir = '/data'\npeers = ['a=host:2']\nbootstrap = true", "registry")
	expected := []embedded.Peer{{Name: "a", Address: "host:2"}}
	if actual := parsed.Registry; err != nil || !reflect.DeepEqual(actual.Peers, expected) || !actual.Bootstrap || actual.DataDir != "/data" {
		t.Errorf("command = %+v, %v; expected peers %v, bootstrap and /data", actual, err, expected)
	}
}

func TestMirrorConfigFileResolvesPathsAgainstItsDirectory(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "mirror.toml")
	testutil.RequireNoError(t, os.WriteFile(path, []byte("store = '/store'\nkey-file = 'key'\nca-file = 'ca'\ntoken-file = 'token'"), 0o600))
	var parsed mirrorOperatorCommands
	_, err := kong.Must(&parsed).Parse([]string{"run", "--config", path})
	testutil.RequireNoError(t, err)
	for name, actual := range map[string]string{"key": parsed.Run.KeyFile, "ca": parsed.Run.CAFile, "token": parsed.Run.TokenFile} {
		if expected := filepath.Join(directory, name); actual != expected {
			t.Errorf("%s-file = %q, expected %q", name, actual, expected)
		}
	}
}

func TestInvalidConfigFileNamesTheProblem(t *testing.T) {
	for line, expected := range map[string]string{
		`data_dir = "x"`:       `unknown key "data_dir"`,
		`config = "other"`:     `unknown key "config"`,
		`peers = ["a=host:1"]`: `unknown key "peers"`,
		`[http]`:               `key "http"`,
		`http = ["a", "b"]`:    "expected a single value",
		`reserve = "much"`:     `"much" is not a size`,
		`reserve = "1,5GB"`:    `"1,5GB" is not a size`,
		`insecure = "maybe"`:   "maybe",
		`log-format = "xml"`:   "xml",
		`http = `:              "line 7",
	} {
		if _, err := parseProcessCommand(t, t.TempDir(), minimalServerConfig+line+"\n", "server"); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error = %v, expected %q", line, err, expected)
		}
	}
}

func FuzzProcessConfigFile(f *testing.F) {
	f.Add(minimalServerConfig)
	f.Add("peers = [[1], {a = 2}]\ndata-dir = [true]")
	f.Fuzz(func(t *testing.T, config string) {
		for _, command := range []string{"server", "registry"} {
			_, _ = parseProcessCommand(t, t.TempDir(), config, command) // It must not panic.
		}
	})
}

package daemon

import (
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/wire/security"
)

func TestValidateGuardsListenersAndIdentity(t *testing.T) {
	authority, err := security.CreateAuthority(t.TempDir(), "cluster")
	if err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	if err := authority.IssueNode(directory, "server", []string{"127.0.0.1"}, security.KindServer); err != nil {
		t.Fatal(err)
	}
	credentials, err := security.LoadCredentials(directory)
	if err != nil {
		t.Fatal(err)
	}
	for _, testCase := range []struct {
		name   string
		modify func(*Config)
		// expected is part of the error message, or empty for a valid configuration.
		expected string
	}{
		{"loopback", func(c *Config) { c.HTTPAddress, c.ProfileAddress = "localhost:2", "[::1]:3" }, ""},
		{"open listener", func(c *Config) { c.Address = ":1" }, "--listen"},
		{"open HTTP listener", func(c *Config) { c.HTTPAddress = ":2" }, "--http"},
		{"insecure", func(c *Config) { c.Address, c.HTTPAddress, c.Insecure = ":1", ":2", true }, ""},
		{"credentials", func(c *Config) { c.Address, c.HTTPAddress, c.Credentials = ":1", ":2", credentials }, ""},
		{"open profiler", func(c *Config) { c.ProfileAddress, c.Credentials, c.Insecure = ":3", credentials, true }, "--pprof"},
		{"foreign credentials", func(c *Config) { c.ClusterID, c.Credentials = "other", credentials }, `belong to cluster "cluster"`},
		{"empty name", func(c *Config) { c.Name = "" }, "--name"},
	} {
		config := Config{ClusterID: "cluster", Name: "server", Address: "127.0.0.1:1"}
		testCase.modify(&config)
		if err := config.Validate(); (err == nil) != (testCase.expected == "") || err != nil && !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("%s: error = %v, expected %q", testCase.name, err, testCase.expected)
		}
	}
}

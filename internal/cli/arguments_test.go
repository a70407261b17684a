//go:build linux

package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

// runForOutput returns the exit code, and stdout and stderr together.
func runForOutput(t *testing.T, arguments ...string) (exitCode int, output string) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var builder strings.Builder
	exitCode = Run(ctx, arguments, strings.NewReader(""), &builder, &builder)
	return exitCode, builder.String()
}

// selectTwoValues returns two values that flag can parse.
func selectTwoValues(t *testing.T, command []string, flag *kong.Flag) []string {
	candidates := [][]string{{"1", "2"}, {"true", "false"}, {"1s", "2s"}, {"info", "warn"}}
	if flag.Enum != "" {
		return flag.EnumSlice()[:2]
	}
	for _, values := range candidates {
		if !slices.ContainsFunc(values, func(value string) bool {
			traced, err := kong.Trace(kong.Must(&commands{}), append(slices.Clip(command), "--"+flag.Name+"="+value))
			return err != nil || traced.Error != nil
		}) {
			return values
		}
	}
	t.Fatalf("%q --%s accepts none of %q", command, flag.Name, candidates)
	return nil
}

func TestEverySingleValuedFlagRefusesSecondValue(t *testing.T) {
	for _, node := range kong.Must(&commands{}).Model.Leaves(false) {
		command := strings.Fields(node.Path())
		for _, flag := range node.Flags {
			if kind := flag.Target.Kind(); kind == reflect.Slice || kind == reflect.Map {
				continue
			}
			values := selectTwoValues(t, command, flag)
			// --help keeps a command that accepts the flags from running.
			arguments := append(slices.Clip(command), "--"+flag.Name+"="+values[0], "--"+flag.Name+"="+values[1], "--help")
			exitCode, output := runForOutput(t, arguments...)
			if expected := "--" + flag.Name + " takes one value"; exitCode != exitCodes[protocol.InvalidArgument] || !strings.Contains(output, expected) {
				t.Errorf("%q: exit code = %d, output = %.80q; expected %q", arguments, exitCode, output, expected)
			}
		}
	}
}

func TestRepeatedFlagIsAcceptedIfNoValueIsDropped(t *testing.T) {
	for arguments, expected := range map[string]int{
		"admin token create new.token --role admin --scope a --role read": exitCodes[protocol.InvalidArgument],
		"admin token create new.token --scope a --role read --scope b":    0,
		"admin token create --role read new.token --role=read":            0,
		"ls --json -r --json -r":             0,
		"ls --endpoints a:1 --endpoints b:1": 0,
	} {
		if actual, output := runForOutput(t, strings.Fields(arguments+" --help")...); actual != expected {
			t.Errorf("%q: exit code = %d (%.200q), expected %d", arguments, actual, output, expected)
		}
	}
}

func TestMisplacedTokenIsNeverPrinted(t *testing.T) {
	t.Chdir(t.TempDir())
	authority, err := security.CreateAuthority("authority", "test")
	testutil.RequireNoError(t, err)
	token, _, err := authority.IssueToken(access.RoleAdmin, nil, 0)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile("admin.token", []byte(token+"\n"), 0o600))
	signatureStart := token[strings.LastIndexByte(token, '.'):][:16]
	expectSilentFailure := func(arguments ...string) {
		t.Helper()
		if exitCode, output := runForOutput(t, arguments...); exitCode == 0 || strings.Contains(output, signatureStart) {
			t.Errorf("%q: exit code = %d, output = %q; expected a failure without the token", arguments, exitCode, output)
		}
	}

	// The endpoint is malformed, so no command connects.
	t.Setenv("CHAINSTORE_ENDPOINTS", "no-port")
	for _, value := range []string{token, "Bearer " + token, token[:len(token)-5]} {
		for _, flag := range []string{"--token-file", "--ca-file", "--timeout", "--token"} {
			expectSilentFailure("ls", flag, value)
			expectSilentFailure("ls", flag+"="+value)
		}
		expectSilentFailure(value)
		expectSilentFailure("put", value, "name")
		expectSilentFailure("server", "--config", value)
	}
	expectSilentFailure("init", "admin.token")
	expectSilentFailure("server", "--config", "admin.token")
	t.Setenv("CHAINSTORE_TOKEN_FILE", token)
	expectSilentFailure("ls")
}

func TestRegistryKeyThatEveryoneCanReadIsRefused(t *testing.T) {
	directory := t.TempDir()
	authority, err := security.CreateAuthority(filepath.Join(directory, "authority"), "test")
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, authority.IssueNode(directory, "s", []string{"127.0.0.1"}, security.KindServer))
	caFile := filepath.Join(directory, security.CAFileName)
	keyPairFile := filepath.Join(directory, security.NodeFileName)
	for mode, expected := range map[os.FileMode]bool{0o600: false, 0o640: false, 0o644: true} {
		testutil.RequireNoError(t, os.Chmod(keyPairFile, mode))
		_, serverError := (&serverCommand{RegistryCAFile: caFile, RegistryCertFile: keyPairFile, RegistryKeyFile: keyPairFile}).loadRegistryTLS()
		_, adminError := security.LoadMutualTLS(caFile, keyPairFile, keyPairFile)
		for _, err := range []error{serverError, adminError} {
			if (err != nil) != expected || expected && !strings.Contains(fmt.Sprint(err), "has mode 0644") {
				t.Errorf("mode %04o: error = %v, expected a refusal: %t", mode, err, expected)
			}
		}
	}
}

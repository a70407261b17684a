//go:build linux

package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestFormatErrorStartsWithCode(t *testing.T) {
	for expected, err := range map[string]error{
		"wrong epoch: epoch=3":        protocol.Errorf(protocol.WrongEpoch, "epoch=3"),
		`written: put "a": it exists`: fmt.Errorf(`put "a": %w`, protocol.Errorf(protocol.Written, "it exists")),
		"error: EOF":                  io.EOF,
	} {
		if actual := formatError(err); actual != expected {
			t.Errorf("formatError(%v) = %q, expected %q", err, actual, expected)
		}
	}
}

func TestExitCodesAreDocumented(t *testing.T) {
	page, err := os.ReadFile("../../docs/cli.md")
	if err != nil {
		t.Fatal(err)
	}
	for code, exitCode := range exitCodes {
		if expected := fmt.Sprintf("| %d | `%s` |", exitCode, code.Error()); !strings.Contains(string(page), expected) {
			t.Errorf("docs/cli.md lacks the row %q", expected)
		}
	}
}

func TestEveryCommandPrintsHelp(t *testing.T) {
	for _, command := range kong.Must(&commands{}).Model.Leaves(false) {
		var stdout, stderr strings.Builder
		exitCode := Run(t.Context(), append(strings.Fields(command.Path()), "--help"), nil, &stdout, &stderr)
		if expected := "Usage: chainstore " + command.Path(); exitCode != 0 || !strings.HasPrefix(stdout.String(), expected) {
			t.Errorf("exit code = %d, stdout = %q, stderr = %q; expected %q", exitCode, &stdout, &stderr, expected)
		}
	}
}

func TestMistakesAreRefusedBeforeConnecting(t *testing.T) {
	for arguments, expected := range map[string]string{
		"admin token create new.token --role=read --scope=":  "--scope is empty",
		"append lab1 --endpoints=no-port --idempotency-key=": "--idempotency-key is empty",
		"ls /lab1 --endpoints=no-port":                       `starts with "/"`,
		"--json status":                                      "flags follow the command",
	} {
		var stderr strings.Builder
		exitCode := Run(t.Context(), strings.Fields(arguments), strings.NewReader(""), io.Discard, &stderr)
		if exitCode != exitCodes[protocol.InvalidArgument] || !strings.Contains(stderr.String(), expected) {
			t.Errorf("%q: exit code = %d, stderr = %q; expected %q", arguments, exitCode, &stderr, expected)
		}
	}
}

func TestHelpAndVersionNeedNoCommand(t *testing.T) {
	for arguments, expected := range map[string]string{
		"": "Usage: chainstore <command>", "help": "Usage: chainstore <command>", "help put": "Usage: chainstore put",
		"admin": "Usage: chainstore admin", "--version": "chainstore ",
	} {
		var stdout strings.Builder
		if exitCode := Run(t.Context(), strings.Fields(arguments), nil, &stdout, io.Discard); exitCode != 0 || !strings.HasPrefix(stdout.String(), expected) {
			t.Errorf("%q: exit code = %d, stdout = %q; expected %q", arguments, exitCode, &stdout, expected)
		}
	}
}

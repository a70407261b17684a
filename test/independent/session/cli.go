package session

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/test/independent/history"
	"github.com/rivenmoor/chainstore/test/independent/payload"
)

// errorCodes maps the exit codes of docs/cli.md to error codes.
var errorCodes = map[int]client.Code{
	2: client.ErrInvalidArgument, 3: client.ErrNotFound, 4: client.ErrUnwritten, 5: client.ErrWritten,
	6: client.ErrTooLarge, 7: client.ErrChecksumMismatch, 8: client.ErrUnauthenticated, 9: client.ErrPermissionDenied,
	10: client.ErrWrongEpoch, 11: client.ErrUnavailable, 12: client.ErrOverloaded, 13: client.ErrNoSpace, 14: client.ErrDataLost,
}

// cliDriver starts one process for each request.
type cliDriver struct {
	target Target
}

func (d cliDriver) send(ctx context.Context, operation *history.Operation, data []byte) error {
	target := operation.Range
	switch operation.Kind {
	case history.Append:
		arguments := []string{"append", operation.Name}
		if operation.IsPinned {
			arguments = append(arguments, "--pin")
		}
		if operation.Key != "" {
			arguments = append(arguments, "--idempotency-key", operation.Key)
		}
		return d.requestReceipt(ctx, operation, data, arguments...)
	case history.Reserve:
		return d.requestReceipt(ctx, operation, nil, "reserve", operation.Name, fmt.Sprint(target.Length))
	case history.Write:
		return d.requestReceipt(ctx, operation, data, "write", target.File, fmt.Sprint(target.Offset))
	case history.Read:
		content, err := d.target.RunCommand(ctx, nil, "read", target.File, fmt.Sprint(target.Offset), fmt.Sprint(target.Length))
		setContent(operation, content)
		return err
	case history.Put:
		_, err := d.target.RunCommand(ctx, data, "put", "-", operation.Name, "--size", fmt.Sprint(len(data)))
		return err
	case history.Get:
		return d.getObject(ctx, operation, data)
	case history.ListFiles:
		return d.requestJSON(ctx, &operation.Entries, nil, "files", operation.Name)
	case history.ListObjects:
		return d.requestJSON(ctx, &operation.Entries, nil, "ls", "-r", operation.Name)
	case history.Stream:
		return d.streamFrames(ctx, operation)
	case history.CatFrames:
		return d.listFrames(ctx, operation)
	case history.Cat:
		return d.listBlobs(ctx, operation)
	default:
		return newUnsupportedError(operation)
	}
}

// getObject copies the object over a local file that holds previousContent.
func (d cliDriver) getObject(ctx context.Context, operation *history.Operation, previousContent []byte) error {
	directory, err := os.MkdirTemp("", "independent-get-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "object")
	if err := os.WriteFile(path, previousContent, 0o600); err != nil {
		return err
	}
	if _, err := d.target.RunCommand(ctx, nil, "get", "--overwrite", operation.Name, path); err != nil {
		return err
	}
	content, err := os.ReadFile(path)
	setContent(operation, content)
	return err
}

func (d cliDriver) listBlobs(ctx context.Context, operation *history.Operation) error {
	output, err := d.target.RunCommand(ctx, nil, "cat", "--json", operation.Name)
	if err != nil {
		return err
	}
	for line := range bytes.Lines(output) {
		var blob struct{ Data []byte }
		if err := json.Unmarshal(line, &blob); err != nil {
			return err
		}
		operation.Blobs = append(operation.Blobs, payload.Identify(blob.Data))
	}
	return nil
}

func (d cliDriver) requestReceipt(ctx context.Context, operation *history.Operation, input []byte, arguments ...string) error {
	var receipt client.Receipt
	err := d.requestJSON(ctx, &receipt, input, arguments...)
	setReceipt(operation, receipt)
	return err
}

func (d cliDriver) requestJSON(ctx context.Context, result any, input []byte, arguments ...string) error {
	output, err := d.target.RunCommand(ctx, input, append(arguments, "--json")...)
	if err != nil {
		return err
	}
	return json.Unmarshal(output, result)
}

// RunCommand runs the CLI and returns its stdout. The end of ctx kills the process.
func (t Target) RunCommand(ctx context.Context, input []byte, arguments ...string) ([]byte, error) {
	var stderr strings.Builder
	command := t.newCommand(ctx, &stderr, arguments...)
	command.Stdin = bytes.NewReader(input)
	output, err := command.Output()
	if err != nil {
		return nil, describeExit(ctx, command, err, &stderr)
	}
	return output, nil
}

func (t Target) newCommand(ctx context.Context, stderr io.Writer, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, t.Binary, arguments...)
	command.Env = append(os.Environ(), "CHAINSTORE_ENDPOINTS="+strings.Join(t.Endpoints, ","),
		"CHAINSTORE_CA_FILE="+t.CAFile, "CHAINSTORE_TOKEN_FILE="+t.TokenFile)
	command.Stderr = stderr
	return command
}

// describeExit gives err, which may be nil, the error code of the exit of command.
func describeExit(ctx context.Context, command *exec.Cmd, err error, stderr *strings.Builder) error {
	if err == nil {
		return nil
	}
	if code, ok := errorCodes[command.ProcessState.ExitCode()]; ok {
		return &client.Error{Code: code, Message: stderr.String()}
	}
	if ctx.Err() != nil {
		return newUnavailableError(ctx.Err())
	}
	return fmt.Errorf("run %v: %w: %s", command.Args[1:], err, stderr)
}

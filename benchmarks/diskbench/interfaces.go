//go:build linux

package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"strings"

	"github.com/rivenmoor/chainstore/client"
)

// downloader writes the object to destination through one of the product's interfaces.
type downloader func(ctx context.Context, reader *client.Client, destination io.Writer) error

func downloadWithClient(ctx context.Context, reader *client.Client, destination io.Writer) error {
	object, err := reader.OpenObject(ctx, objectName)
	if err != nil {
		return err
	}
	return object.WriteRange(ctx, destination, 0, object.Size)
}

func (t *testbed) downloadWithCommand(ctx context.Context, _ *client.Client, destination io.Writer) error {
	return t.pipeCommand(ctx, destination, "get", objectName, "-")
}

func (t *testbed) downloadWithHTTP(ctx context.Context, _ *client.Client, destination io.Writer) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+t.servers[0].HTTPAddress+"/v1/objects/"+objectName, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	_, err = io.Copy(destination, response.Body)
	return err
}

func (t *testbed) pipeCommand(ctx context.Context, destination io.Writer, arguments ...string) error {
	command := exec.CommandContext(ctx, *binaryPath, append(arguments, "--endpoints", strings.Join(t.endpoints, ","))...)
	command.Stdout, command.Stderr = destination, os.Stderr
	return command.Run()
}

type byteCounter struct{ count int64 }

func (c *byteCounter) Write(data []byte) (int, error) {
	c.count += int64(len(data))
	return len(data), nil
}

// newCatCommandLoad is newCatLoad with one `cat` process at a time. The output has no blob
// boundaries, so only its length is checked.
func (t *testbed) newCatCommandLoad(data *dataSet) load {
	ranks := rand.New(rand.NewPCG(1, 1)).Perm(len(data.checksums))
	return func(ctx context.Context) (figures, error) {
		return t.runReaders(ctx, 1, len(ranks), func(_ *client.Client, index int, tally *readTally) error {
			var output byteCounter
			err := t.pipeCommand(ctx, &output, "cat", formatPrefix(ranks[index]))
			tally.readBytes.Add(output.count)
			if err == nil && output.count != data.prefixBytes[ranks[index]] {
				tally.mismatchCount.Add(1)
			}
			return err
		})
	}
}

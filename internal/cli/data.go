package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

type dataCommands struct {
	Append  appendCommand  `cmd:"" group:"Blobs" help:"Append a file or stdin as one blob, and print the receipt."`
	Stream  streamCommand  `cmd:"" group:"Blobs" help:"Store stdin as frames in order, and print each one's receipts."`
	Read    readCommand    `cmd:"" group:"Blobs" help:"Write a range of a file to stdout."`
	Reserve reserveCommand `cmd:"" group:"Blobs" help:"Reserve a range for later writes, and print the receipt."`
	Write   writeCommand   `cmd:"" group:"Blobs" help:"Write a file or stdin once into a reserved range."`
	Files   filesCommand   `cmd:"" group:"Blobs" help:"List the files of a prefix and of the prefixes below it."`
	Chunks  chunksCommand  `cmd:"" group:"Blobs" help:"List the written ranges of a file, with their checksums."`
	Cat     catCommand     `cmd:"" group:"Blobs" help:"Write a prefix's blobs to stdout, each once, in each writer's order."`
}

// directFlags add the diagnosis of fencing to clientFlags.
type directFlags struct {
	clientFlags
	Server string `and:"direct" placeholder:"HOST:PORT" help:"Send one request to this server, with no retry or redirect."`
	Epoch  uint64 `and:"direct" placeholder:"N" help:"The epoch that the request to --server names."`
}

func (f *directFlags) withClient(run func(store *client.Client) error) error {
	if f.Server == "" {
		return f.clientFlags.withClient(run)
	}
	flags := f.clientFlags
	flags.Endpoints = []string{f.Server}
	return flags.withClient(func(store *client.Client) error { return run(store.Direct(f.Server, f.Epoch)) })
}

// readBlob returns the content of the file at path, or of stdin.
func readBlob(env *environment, path string, flags sourceFlags) ([]byte, error) {
	source := env.stdin
	description := "stdin"
	if path != standardStream {
		file, err := transfer.OpenSourceUntilCanceled(env.ctx, path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		source = file
		description = fmt.Sprintf("%q", path)
	}
	input, err := env.openInput(source, flags)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", description, err)
	}
	defer input.Close()
	switch data, err := io.ReadAll(io.LimitReader(input, client.MaxBlobBytes+1)); {
	case err != nil:
		return nil, fmt.Errorf("read %s: %w", description, err)
	case len(data) == 0:
		return nil, protocol.Errorf(protocol.InvalidArgument, "%s is empty, expected 1 to %d bytes", description, client.MaxBlobBytes)
	case len(data) > client.MaxBlobBytes:
		return nil, protocol.Errorf(protocol.TooLarge, "%s exceeds the blob limit of %d bytes; 'chainstore put' stores any size", description, client.MaxBlobBytes)
	default:
		return data, nil
	}
}

func (e *environment) printReceipt(receipt client.Receipt, err error) error {
	if err != nil {
		return err
	}
	if err := e.printJSON(receipt); err != nil {
		// Any other code would say that nothing was stored.
		return protocol.Errorf(protocol.Unavailable, "the request succeeded with file %q, offset %d and length %d, but its receipt could not be printed: %v",
			receipt.File, receipt.Offset, receipt.Length, err)
	}
	return nil
}

type appendCommand struct {
	Prefix string `arg:"" help:"Prefix of the file that takes the blob."`
	Path   string `arg:"" default:"-" help:"File of 1 byte to 8 MiB (default: stdin)."`
	// Pin is client.Pinned, which states the trade-off.
	Pin            bool    `help:"Wait for the prefix's first chain with space instead of moving to another."`
	IdempotencyKey *string `placeholder:"KEY" help:"Store the blob once: repeating the command returns the first receipt."`
	sourceFlags
	directFlags
}

func (c *appendCommand) Run(env *environment) error {
	key, err := readOptionalFlag("--idempotency-key", c.IdempotencyKey)
	if err != nil {
		return err
	}
	data, err := readBlob(env, c.Path, c.sourceFlags)
	if err != nil {
		return err
	}
	var options []client.AppendOption
	if c.Pin {
		options = append(options, client.Pinned())
	}
	if key != "" {
		options = append(options, client.WithIdempotencyKey(key))
	}
	return c.withClient(func(store *client.Client) error {
		return env.printReceipt(store.Append(env.ctx, c.Prefix, data, options...))
	})
}

type readCommand struct {
	File   string `arg:"" help:"File name from a receipt."`
	Offset int64  `arg:"" help:"Offset of the first byte."`
	Length int64  `arg:"" help:"Number of bytes. The range may span blobs."`
	directFlags
}

func (c *readCommand) Run(env *environment) error {
	return c.withClient(func(store *client.Client) error {
		return store.ReadTo(env.ctx, env.stdout, c.File, c.Offset, c.Length)
	})
}

type reserveCommand struct {
	Prefix string `arg:"" help:"Prefix of the file that takes the reservation."`
	Length int64  `arg:"" help:"Number of bytes."`
	clientFlags
}

func (c *reserveCommand) Run(env *environment) error {
	return c.withClient(func(store *client.Client) error {
		return env.printReceipt(store.Reserve(env.ctx, c.Prefix, c.Length))
	})
}

type writeCommand struct {
	File   string `arg:"" help:"File name from the receipt of a reservation."`
	Offset int64  `arg:"" help:"Offset in the file."`
	Path   string `arg:"" default:"-" help:"File of 1 byte to 8 MiB (default: stdin)."`
	sourceFlags
	directFlags
}

func (c *writeCommand) Run(env *environment) error {
	data, err := readBlob(env, c.Path, c.sourceFlags)
	if err != nil {
		return err
	}
	return c.withClient(func(store *client.Client) error {
		return env.printReceipt(store.Write(env.ctx, c.File, c.Offset, data))
	})
}

type filesCommand struct {
	Prefix string `arg:"" optional:"" help:"Prefix (default: all files)."`
	clientFlags
}

func (c *filesCommand) Run(env *environment) error {
	return c.withClient(func(store *client.Client) error {
		prefix := strings.TrimSuffix(c.Prefix, "/")
		files := warnIfEmpty(env, store.ListFiles(env.withLossWarning().ctx, prefix), fmt.Sprintf("no file is below the prefix %q; 'chainstore ls' lists objects", prefix))
		return printListing(env, c.JSON, files, func(file client.File) string {
			return fmt.Sprintf("%13d  %s", file.Size, file.Name)
		})
	})
}

type chunksCommand struct {
	File string `arg:"" help:"File name from a receipt."`
	incompleteFlag
	directFlags
}

func (c *chunksCommand) Run(env *environment) error {
	var options []client.ListOption
	if c.AllowIncomplete {
		options = append(options, client.AllowIncompleteChunks())
	}
	return c.adviseAllowIncomplete(c.withClient(func(store *client.Client) error {
		chunks := warnIfEmpty(env, store.ListChunks(env.withLossWarning().ctx, c.File, options...), fmt.Sprintf("file %q has no written range", c.File))
		return printListing(env, c.JSON, chunks, func(chunk client.Chunk) string {
			return fmt.Sprintf("%13d  %7d  %v", chunk.Offset, chunk.Length, chunk.Checksum)
		})
	}))
}

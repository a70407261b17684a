package session

import (
	"bytes"
	"context"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/test/independent/history"
	"github.com/rivenmoor/chainstore/test/independent/payload"
)

// goDriver calls the Go client.
type goDriver struct {
	client *client.Client
}

func (d goDriver) send(ctx context.Context, operation *history.Operation, data []byte) error {
	target := operation.Range
	switch operation.Kind {
	case history.Append:
		receipt, err := d.client.Append(ctx, operation.Name, data, listAppendOptions(operation)...)
		setReceipt(operation, receipt)
		return err
	case history.Reserve:
		receipt, err := d.client.Reserve(ctx, operation.Name, target.Length)
		setReceipt(operation, receipt)
		return err
	case history.Write:
		receipt, err := d.client.Write(ctx, target.File, target.Offset, data)
		setReceipt(operation, receipt)
		return err
	case history.Read, history.StoredChunk:
		content, err := d.client.Read(ctx, target.File, target.Offset, target.Length)
		setContent(operation, content)
		return err
	case history.Put:
		_, err := d.client.PutObject(ctx, operation.Name, bytes.NewReader(data))
		return err
	case history.Get:
		return d.getObject(ctx, operation)
	case history.ListFiles:
		return d.listFiles(ctx, operation)
	case history.ListObjects:
		return d.listObjects(ctx, operation)
	case history.Stream:
		return d.streamFrames(ctx, operation)
	case history.Cat, history.CatFrames:
		return d.listBlobs(ctx, operation)
	default:
		return newUnsupportedError(operation)
	}
}

func listAppendOptions(operation *history.Operation) []client.AppendOption {
	var options []client.AppendOption
	if operation.IsPinned {
		options = append(options, client.Pinned())
	}
	if operation.Key != "" {
		options = append(options, client.WithIdempotencyKey(operation.Key))
	}
	return options
}

func (d goDriver) getObject(ctx context.Context, operation *history.Operation) error {
	reader, err := d.client.OpenObject(ctx, operation.Name)
	if err != nil {
		return err
	}
	var content bytes.Buffer
	err = reader.WriteRange(ctx, &content, 0, reader.Size)
	setContent(operation, content.Bytes())
	return err
}

func (d goDriver) listFiles(ctx context.Context, operation *history.Operation) error {
	for file, err := range d.client.ListFiles(ctx, operation.Name) {
		if err != nil {
			return err
		}
		operation.Entries = append(operation.Entries, history.Entry{Name: file.Name, Size: file.Size})
	}
	return nil
}

func (d goDriver) listObjects(ctx context.Context, operation *history.Operation) error {
	for object, err := range d.client.ListObjects(ctx, operation.Name) {
		if err != nil {
			return err
		}
		operation.Entries = append(operation.Entries, history.Entry{Name: object.Name, Size: object.Size})
	}
	return nil
}

func (d goDriver) listBlobs(ctx context.Context, operation *history.Operation) error {
	for blob, err := range d.client.Cat(ctx, operation.Name) {
		if err != nil {
			return err
		}
		operation.Blobs = append(operation.Blobs, payload.Identify(blob.Data))
	}
	return nil
}

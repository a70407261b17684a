package session

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/test/independent/history"
)

// httpDriver sends requests to one server's HTTP interface. Names must need no percent-encoding.
type httpDriver struct {
	client  *http.Client
	baseURL string
	token   string
}

func newHTTPDriver(endpoint string, config client.Config, bytesPerSecond int) *httpDriver {
	scheme := "http"
	if config.TLS != nil {
		scheme = "https"
	}
	transport := &http.Transport{TLSClientConfig: config.TLS.Clone()}
	if bytesPerSecond > 0 {
		transport.DialContext = newThrottledDialer(bytesPerSecond)
	}
	return &httpDriver{client: &http.Client{Transport: transport}, baseURL: scheme + "://" + endpoint + "/v1/", token: config.Token}
}

// httpRequest has a path that is relative to /v1/.
type httpRequest struct {
	method, path string
	header       map[string]string
	body         []byte
}

func (d *httpDriver) send(ctx context.Context, operation *history.Operation, data []byte) error {
	target := operation.Range
	switch operation.Kind {
	case history.Append:
		request := httpRequest{method: http.MethodPost, path: "append/" + operation.Name, body: data}
		if operation.Key != "" {
			request.header = map[string]string{"Idempotency-Key": operation.Key}
		}
		return d.requestReceipt(ctx, operation, request)
	case history.Reserve:
		path := fmt.Sprintf("reserve/%s?length=%d", operation.Name, target.Length)
		return d.requestReceipt(ctx, operation, httpRequest{method: http.MethodPost, path: path})
	case history.Write:
		path := fmt.Sprintf("files/%s?offset=%d", target.File, target.Offset)
		return d.requestReceipt(ctx, operation, httpRequest{method: http.MethodPut, path: path, body: data})
	case history.Read:
		header := map[string]string{"Range": fmt.Sprintf("bytes=%d-%d", target.Offset, target.End()-1)}
		return d.requestContent(ctx, operation, httpRequest{method: http.MethodGet, path: "files/" + target.File, header: header})
	case history.Put:
		request := httpRequest{method: http.MethodPut, path: "objects/" + operation.Name, body: data}
		if operation.IsExclusive {
			request.header = map[string]string{"If-None-Match": "*"}
		}
		_, err := d.requestBody(ctx, request)
		return err
	case history.Get:
		return d.requestContent(ctx, operation, httpRequest{method: http.MethodGet, path: "objects/" + operation.Name})
	case history.ListFiles:
		return d.listFiles(ctx, operation)
	case history.ListObjects:
		return d.listObjects(ctx, operation)
	default:
		return newUnsupportedError(operation)
	}
}

func (d *httpDriver) listFiles(ctx context.Context, operation *history.Operation) error {
	query := url.Values{"prefix": {operation.Name}}
	for {
		var page struct {
			Files     []history.Entry
			NextAfter string `json:"next_after"`
		}
		if err := d.requestJSON(ctx, &page, httpRequest{method: http.MethodGet, path: "files?" + query.Encode()}); err != nil {
			return err
		}
		operation.Entries = append(operation.Entries, page.Files...)
		if page.NextAfter == "" {
			return nil
		}
		query.Set("after", page.NextAfter)
	}
}

// listObjects lists a directory without subdirectories. A 404 is an empty listing.
func (d *httpDriver) listObjects(ctx context.Context, operation *history.Operation) error {
	var index struct{ Entries []history.Entry }
	err := d.requestJSON(ctx, &index, httpRequest{method: http.MethodGet, path: "objects/" + operation.Name + "?format=json"})
	if errors.Is(err, client.ErrNotFound) {
		return nil
	}
	operation.Entries = index.Entries
	return err
}

func (d *httpDriver) requestContent(ctx context.Context, operation *history.Operation, request httpRequest) error {
	content, err := d.requestBody(ctx, request)
	setContent(operation, content)
	return err
}

func (d *httpDriver) requestReceipt(ctx context.Context, operation *history.Operation, request httpRequest) error {
	var receipt client.Receipt
	err := d.requestJSON(ctx, &receipt, request)
	setReceipt(operation, receipt)
	return err
}

func (d *httpDriver) requestJSON(ctx context.Context, result any, request httpRequest) error {
	body, err := d.requestBody(ctx, request)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, result)
}

// requestBody returns the body of a successful response.
func (d *httpDriver) requestBody(ctx context.Context, request httpRequest) ([]byte, error) {
	outgoing, err := http.NewRequestWithContext(ctx, request.method, d.baseURL+request.path, bytes.NewReader(request.body))
	if err != nil {
		return nil, err
	}
	// The transport must not repeat a write by itself: a refusal of the second
	// attempt would hide that the first one may have been stored.
	outgoing.GetBody = nil
	for name, value := range request.header {
		outgoing.Header.Set(name, value)
	}
	if d.token != "" {
		outgoing.Header.Set("Authorization", "Bearer "+d.token)
	}
	response, err := d.client.Do(outgoing)
	if err != nil {
		return nil, newUnavailableError(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, newUnavailableError(err)
	}
	if response.StatusCode < http.StatusMultipleChoices {
		return body, nil
	}
	failure := &client.Error{}
	if json.Unmarshal(body, failure) != nil || failure.Code == "" {
		return nil, fmt.Errorf("status=%d without an error code: %q", response.StatusCode, body)
	}
	// Only an exclusive put has a precondition.
	if response.StatusCode == http.StatusPreconditionFailed {
		failure.Code = client.ErrWritten
	}
	return nil, failure
}

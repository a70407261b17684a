// Package session sends operations through the Go client, the CLI, HTTP or S3, and records them.
package session

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/test/independent/history"
	"github.com/rivenmoor/chainstore/test/independent/payload"
)

// requestTimeout is twice the time in which appends must resume.
const requestTimeout = 30 * time.Second

// driver sends the request that operation describes, with data as its payload, and
// fills in the response. A failure with an error code wraps a *client.Error.
type driver interface {
	send(ctx context.Context, operation *history.Operation, data []byte) error
}

// Session is one client of a cluster. It is safe for concurrent use.
type Session struct {
	// Client is the session's Go client. Calls that bypass Execute are not recorded.
	Client   *client.Client
	http     *httpDriver
	s3       *s3Driver
	cli      cliDriver
	recorder *history.Recorder[history.Operation]
}

// Open returns a session that sends its HTTP and S3 requests to the endpoints at httpIndex, modulo their number.
func Open(target Target, httpIndex int, recorder *history.Recorder[history.Operation]) (*Session, error) {
	config, err := target.loadClientConfig()
	if err != nil {
		return nil, err
	}
	goClient, err := client.New(config)
	if err != nil {
		return nil, err
	}
	opened := &Session{Client: goClient, cli: cliDriver{target}, recorder: recorder}
	if len(target.HTTPEndpoints) > 0 {
		opened.http = newHTTPDriver(target.HTTPEndpoints[httpIndex%len(target.HTTPEndpoints)], config, target.HTTPBytesPerSecond)
	}
	if len(target.S3Endpoints) > 0 {
		opened.s3, err = newS3Driver(target.S3Endpoints[httpIndex%len(target.S3Endpoints)], target.S3CredentialsFile, config)
		if err != nil {
			opened.Close()
			return nil, err
		}
	}
	return opened, nil
}

// Close closes the connections.
func (s *Session) Close() {
	_ = s.Client.Close() // No call is in progress.
	if s.http != nil {
		s.http.client.CloseIdleConnections()
	}
	if s.s3 != nil {
		s.s3.transport.CloseIdleConnections()
	}
}

// Execute sends request through its Interface, and records and returns it with the response.
func (s *Session) Execute(request history.Operation) *history.Operation {
	return s.record(s.selectDriver(request.Interface), request, requestTimeout)
}

// ExecuteWithTimeout is Execute for a caller that abandons the request after timeout.
func (s *Session) ExecuteWithTimeout(request history.Operation, timeout time.Duration) *history.Operation {
	request.HasShortTimeout = true
	return s.record(s.selectDriver(request.Interface), request, timeout)
}

// ExecuteDirect is ExecuteWithTimeout for one attempt at the server at address, in request.Epoch.
func (s *Session) ExecuteDirect(request history.Operation, address string, timeout time.Duration) *history.Operation {
	request.Interface = history.GoClient
	request.HasShortTimeout = true
	return s.record(goDriver{s.Client.Direct(address, request.Epoch)}, request, timeout)
}

func (s *Session) selectDriver(selected history.Interface) driver {
	switch selected {
	case history.CLI:
		return s.cli
	case history.HTTP:
		return s.http
	case history.S3:
		return s.s3
	default:
		return goDriver{s.Client}
	}
}

// record ignores the end of the load, so that every request that was sent is in the history.
func (s *Session) record(sender driver, operation history.Operation, timeout time.Duration) *history.Operation {
	var data []byte
	if operation.Payload.Size > 0 {
		data = operation.Payload.Generate()
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	// Half of the Go client's reads go to a random member.
	if number := rand.IntN(2 * placement.ReaderCount); number < placement.ReaderCount {
		ctx = placement.WithReader(ctx, number)
	}
	operation.Start = time.Now()
	err := sender.send(ctx, &operation, data)
	operation.End = time.Now()
	SetOutcome(&operation, err)
	s.recorder.Add(&operation)
	return &operation
}

// SetOutcome stores the result of a call that returned err.
func SetOutcome(operation *history.Operation, err error) {
	if err == nil {
		operation.Outcome = history.OK
		return
	}
	operation.Outcome = history.Undocumented
	operation.Message = err.Error()
	if failure, ok := errors.AsType[*client.Error](err); ok {
		operation.Outcome = history.Outcome(failure.Code)
	}
}

func setReceipt(operation *history.Operation, receipt client.Receipt) {
	operation.Receipt = history.Range{File: receipt.File, Offset: receipt.Offset, Length: receipt.Length}
	operation.Checksum = uint64(receipt.Checksum)
	operation.Copies = receipt.Copies
}

// setContent stores the bytes that a read, a get or the read-back received.
func setContent(operation *history.Operation, content []byte) {
	if operation.Kind == history.Read {
		operation.Digest = history.ComputeDigest(content)
	} else {
		operation.Payload = payload.Identify(content)
	}
}

func newUnsupportedError(operation *history.Operation) error {
	return fmt.Errorf("interface=%s does not support kind=%s", operation.Interface, operation.Kind)
}

// newUnavailableError reports a request whose response did not arrive completely.
func newUnavailableError(cause error) error {
	return &client.Error{Code: client.ErrUnavailable, Message: cause.Error()}
}

package scenario

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/testing/scenario/faultproxy"
)

const (
	// defaultTransferTime exceeds the client's default timeout.
	defaultTransferTime = 40 * time.Second
	maxTransferBytes    = 256 << 20
	// referenceServer is a plain HTTP server, which shows the rate that curl gets from a link.
	referenceServer = "reference"
	// storedObject and storedPrefix hold the content before the transfers.
	storedObject, storedPrefix = "stored/object", "stored/stream"
)

func listSlowLinkCases() (cases []Case) {
	for _, megabits := range []int{1, 8, 25, 100} {
		name := fmt.Sprint(megabits, "mbit")
		cases = append(cases, Case{name, prepareSlowLink(megabits, 0)}, Case{name + "-100ms", prepareSlowLink(megabits, 100*time.Millisecond)})
	}
	return cases
}

// transfer is one client process with a link of its own.
type transfer struct {
	name    string
	command *exec.Cmd
	content []byte
	// isDownload means that the command prints content.
	isDownload bool
	// reference is curl's transfer of the same content in the same direction.
	reference *transfer

	elapsed time.Duration
	// sentBytes counts the link's bytes in the direction of the content.
	sentBytes uint64
	err       error
}

// prepareSlowLink returns a case in which each command, with its default flags, transfers what its link
// carries in Options.Duration. Without that option, append sends the largest blob.
func prepareSlowLink(megabits int, roundTripTime time.Duration) runFunc {
	bytesPerSecond := float64(megabits) * bytesPerMegabit
	return func(ctx context.Context, options Options, report *Report) error {
		if _, err := exec.LookPath("curl"); err != nil {
			return fmt.Errorf("%w: %w", errUnsupported, err)
		}
		if options.Secure {
			return fmt.Errorf("%w: the comparison with curl uses plain HTTP", errUnsupported)
		}
		contentBytes := min(maxTransferBytes, uint64(bytesPerSecond*cmp.Or(options.Duration, defaultTransferTime).Seconds()))
		blobBytes := uint64(client.MaxBlobBytes)
		if options.Duration > 0 {
			blobBytes = min(blobBytes, contentBytes)
		}
		content := history.GeneratePayload(1, contentBytes)
		blob := history.GeneratePayload(2, blobBytes)
		return RunTestbed(ctx, options, Layout{Chains: cmp.Or(options.Chains, 2), HasSlowLinks: true, HasLightWorkload: true}, func(t *Testbed) error {
			// A transfer that takes this long has failed, whether or not it has a timeout.
			transferTimeout := time.Minute + time.Duration(3*float64(max(contentBytes, blobBytes))/bytesPerSecond)*time.Second
			if err := t.storeContent(ctx, content); err != nil {
				return err
			}
			transferContext, cancel := context.WithTimeout(ctx, transferTimeout)
			defer cancel()
			transfers, err := t.planTransfers(transferContext, content, blob)
			if err != nil {
				return err
			}
			return t.measureServers(ctx, report, func() error {
				var running sync.WaitGroup
				for _, planned := range transfers {
					running.Go(func() { planned.err = t.runTransfer(planned, bytesPerSecond, roundTripTime/2) })
				}
				running.Wait()
				return t.reportTransfers(ctx, report, transfers)
			})
		})
	}
}

// storeContent stores content as storedObject, and in blobs under storedPrefix.
func (t *Testbed) storeContent(ctx context.Context, content []byte) error {
	for blob := range slices.Chunk(content, 1<<20) {
		if _, err := t.admin.Append(ctx, storedPrefix, blob, client.Pinned()); err != nil {
			return err
		}
	}
	_, err := t.admin.PutObject(ctx, storedObject, bytes.NewReader(content))
	return err
}

// startReferenceServer returns the URL of a server that discards uploads and serves content.
func (t *Testbed) startReferenceServer(content []byte) (url string, err error) {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	server := &http.Server{Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body) // curl reports a broken connection.
		if request.Method == http.MethodGet {
			_, _ = response.Write(content)
		}
	})}
	go func() { _ = server.Serve(listener) }() // It returns an error after Close.
	t.addCleanup(func() { server.Close() })
	proxyAddress := findProxyAddress(listener.Addr().String())
	return "http://" + proxyAddress + "/content", t.proxies.Listen(referenceServer, proxyAddress, listener.Addr().String())
}

// findGatewayURL returns the base URL of the first server's HTTP interface. It needs Layout.HasSlowLinks.
func (t *Testbed) findGatewayURL() string {
	return "http://" + findProxyAddress(t.findNode(t.listAllServers()[0]).HTTPAddress) + "/v1"
}

// listServerProxies returns the names of every address of the servers in the proxies' rules.
func (t *Testbed) listServerProxies() (names []string) {
	for _, name := range t.listAllServers() {
		names = append(names, name, name+httpSuffix)
	}
	return names
}

// planTransfers returns commands that have not started. An upload has the name of the object or prefix that it writes.
func (t *Testbed) planTransfers(ctx context.Context, content, blob []byte) ([]*transfer, error) {
	contentPath := filepath.Join(t.directory, "content")
	blobPath := filepath.Join(t.directory, "blob")
	referenceURL, err := t.startReferenceServer(content)
	if err := errors.Join(err, os.WriteFile(contentPath, content, 0o600), os.WriteFile(blobPath, blob, 0o600)); err != nil {
		return nil, err
	}
	newCurl := func(arguments ...string) *exec.Cmd {
		return exec.CommandContext(ctx, "curl", append([]string{"--disable", "--noproxy", "*", "--fail", "--silent", "--show-error"}, arguments...)...)
	}
	gatewayURL := t.findGatewayURL()
	curlBlob := &transfer{name: "curl_blob", command: newCurl("-T", blobPath, referenceURL), content: blob}
	curlUpload := &transfer{name: "curl_upload", command: newCurl("-T", contentPath, referenceURL), content: content}
	curlDownload := &transfer{name: "curl_download", command: newCurl(referenceURL), content: content, isDownload: true}
	compareWith := func(reference *transfer, name string, command *exec.Cmd) *transfer {
		return &transfer{name: name, command: command, content: reference.content, isDownload: reference.isDownload, reference: reference}
	}
	return []*transfer{
		curlBlob, curlUpload, curlDownload,
		compareWith(curlBlob, "append", t.newCommand(ctx, "append", "append", blobPath, "--assume-closed")),
		compareWith(curlUpload, "put", t.newCommand(ctx, "put", contentPath, "put", "--assume-closed")),
		compareWith(curlDownload, "get", t.newCommand(ctx, "get", storedObject, "-")),
		compareWith(curlDownload, "cat", t.newCommand(ctx, "cat", storedPrefix)),
		compareWith(curlBlob, "http_append", newCurl("--data-binary", "@"+blobPath, gatewayURL+"/append/http_append")),
		compareWith(curlUpload, "http_put", newCurl("-T", contentPath, gatewayURL+"/objects/http_put")),
		compareWith(curlDownload, "http_get", newCurl(gatewayURL+"/objects/"+storedObject)),
	}, nil
}

func (t *Testbed) runTransfer(planned *transfer, bytesPerSecond float64, oneWayDelay time.Duration) error {
	uplink := faultproxy.NewLink(bytesPerSecond, oneWayDelay)
	downlink := faultproxy.NewLink(bytesPerSecond, oneWayDelay)
	servers := append(t.listServerProxies(), referenceServer)
	t.limitLink([]string{planned.name}, servers, uplink)
	t.limitLink(servers, []string{planned.name}, downlink)
	var messages bytes.Buffer
	outputHash := sha256.New()
	planned.command.Stdout = outputHash
	planned.command.Stderr = &messages
	start := time.Now()
	if err := t.startCommand(planned.name, planned.command); err != nil {
		return err
	}
	err := planned.command.Wait()
	planned.elapsed = time.Since(start)
	planned.sentBytes = uplink.SentBytes()
	if planned.isDownload {
		planned.sentBytes = downlink.SentBytes()
	}
	if err != nil {
		return fmt.Errorf("%w: %s", err, bytes.TrimSpace(messages.Bytes()))
	}
	if planned.isDownload && [sha256.Size]byte(outputHash.Sum(nil)) != sha256.Sum256(planned.content) {
		return errWrongContent
	}
	return nil
}

var errWrongContent = errors.New("P1: the bytes differ from those that were sent")

// reportTransfers reports a failed command as a figure, and wrong bytes as an error.
func (t *Testbed) reportTransfers(ctx context.Context, report *Report, transfers []*transfer) error {
	for _, ended := range transfers {
		if ended.err == nil && ended.reference != nil && !ended.isDownload {
			if err := t.verifyUpload(ctx, ended); err != nil {
				return fmt.Errorf("read back %s: %w", ended.name, err)
			}
		}
		if errors.Is(ended.err, errWrongContent) || ended.err != nil && ended.reference == nil {
			return fmt.Errorf("%s: %w", ended.name, ended.err)
		}
		if ended.reference == nil {
			report.add(newFigure(ended.name+"_mbit_per_s", float64(len(ended.content))/bytesPerMegabit/ended.elapsed.Seconds()))
			continue
		}
		failureCount := 0
		relativeRate := ended.reference.elapsed.Seconds() / ended.elapsed.Seconds()
		if ended.err != nil {
			t.options.Logger.Warn("a transfer failed", "transfer", ended.name, "error", ended.err)
			failureCount = 1
			relativeRate = 0
		}
		report.add(newFigure(ended.name+"_failures", failureCount).atMost(0),
			newFigure(ended.name+"_of_curl_rate", relativeRate).atLeast(0.9).markSpeed(),
			newFigure(ended.name+"_sent_per_byte", float64(ended.sentBytes)/float64(len(ended.content))).atMost(1.05))
	}
	return nil
}

func (t *Testbed) verifyUpload(ctx context.Context, upload *transfer) error {
	arguments := []string{"get", upload.name, "-"}
	if upload.name == "append" || upload.name == "http_append" {
		arguments = []string{"cat", upload.name}
	}
	stored, err := t.newCommand(ctx, arguments...).Output()
	if err == nil && !bytes.Equal(stored, upload.content) {
		return errWrongContent
	}
	return describeExit(err)
}

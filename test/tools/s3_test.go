//go:build tools

package tools_test

import (
	"crypto/sha256"
	"encoding/xml"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

// s3Tool is a script of testdata/s3. It takes "write", "read" or one of otherSteps as its argument.
type s3Tool struct {
	name, command string
	// expected is what "read" produces after "write".
	expected fileTree
	// storesFiles is true if "write" stores the source's files below BUCKET/run/.
	storesFiles bool
	otherSteps  []string
}

// s3Suite runs the tools with the settings of docs/s3.md.
type s3Suite struct {
	cluster   *clustertest.HTTPCluster
	tools     []s3Tool
	source    fileTree
	setup     string
	variables []string
}

func startS3Suite(t *testing.T, config localcluster.Config) *s3Suite {
	config.RegistryNodes, config.S3 = 1, true
	f := createFixture(t)
	s := &s3Suite{cluster: clustertest.StartHTTP(t, config), source: fileTree{}}
	page, err := os.ReadFile("../../docs/s3.md")
	testutil.RequireNoError(t, err)
	s.setup = codeBlockPattern.FindStringSubmatch(string(page))[2]
	directory := t.TempDir()
	for name, content := range f.run {
		path := filepath.Join(directory, "zarr", name)
		if !strings.Contains(name, ".zarr/") {
			path = filepath.Join(directory, "source", name)
			s.source[name] = content
		}
		testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o777))
		testutil.RequireNoError(t, os.WriteFile(path, content, 0o666))
	}

	scripts, err := filepath.Abs("testdata/s3")
	testutil.RequireNoError(t, err)
	const python = `python "$SCRIPTS/tools.py" `
	s.tools = []s3Tool{
		{"aws", `source "$SCRIPTS/aws.sh"`, s.source, true, []string{"check"}},
		{"rclone", `source "$SCRIPTS/rclone.sh"`, s.source, true, []string{"check", "mount"}},
		{"samtools", `source "$SCRIPTS/samtools.sh"`, fileTree{"region.sam": f.expectedOutputs["samtools"]["region.sam"]}, false, nil},
		{"boto3", python + "boto3", s.source, true, []string{"check"}},
		{"s3fs", python + "s3fs", s.source, true, nil},
		{"zarr", python + "zarr", f.expectedOutputs["zarr"], false, nil},
		{"pyarrow", python + "pyarrow", s.source, false, nil},
	}

	credentials := security.S3Credentials{AccessKeyID: "any", SecretAccessKey: "any"}
	// A tool refuses an empty bundle, also for an endpoint without TLS.
	caFile := "/etc/ssl/certs/ca-certificates.crt"
	if config.Secure {
		authority, err := security.OpenAuthority(s.cluster.AuthorityDirectory())
		testutil.RequireNoError(t, err)
		var buckets []string
		for _, tool := range s.tools {
			buckets = append(buckets, tool.name)
		}
		token, _, err := authority.IssueToken(access.RoleReadAppend, buckets, 0)
		testutil.RequireNoError(t, err)
		credentials = s.cluster.IssueS3Credentials(t, token)
		caFile = s.cluster.CAFile()
	}
	credentialsFile := filepath.Join(directory, "credentials")
	testutil.RequireNoError(t, os.WriteFile(credentialsFile, credentials.FormatProfile(), 0o600))
	s.variables = append([]string{
		"AWS_EC2_METADATA_DISABLED=true", "CREDENTIALS_FILE=" + credentialsFile, "CA_FILE=" + caFile, "LC_ALL=C.UTF-8", "SCRIPTS=" + scripts, "REGION=" + region,
		"SOURCE=" + filepath.Join(directory, "source"), "ZARR_SOURCE=" + filepath.Join(directory, "zarr", "images.zarr"),
		"PATH=" + filepath.Dir(findCondaProgram(t, "python")) + ":" + os.Getenv("PATH"),
	}, fewRetries...)
	return s
}

// runStep returns the tool's own failure, and fails the test for wrong bytes. It may be called from any goroutine.
func (s *s3Suite) runStep(t *testing.T, tool s3Tool, step, bucket, endpoint string) error {
	t.Helper()
	r := recipe{tool: tool.name + " " + step, language: "sh", code: "set -o pipefail\n" + s.setup + tool.command + " " + step}
	if step == "read" {
		r.expected = tool.expected
	}
	err := r.run(t, slices.Concat(s.variables, []string{"S3_URL=" + endpoint, "BUCKET=" + bucket})...)
	if step == "write" && tool.storesFiles {
		s.checkStoredFiles(t, bucket, err == nil)
	}
	return err
}

// checkStoredFiles compares every object with its source, through the Go client.
func (s *s3Suite) checkStoredFiles(t *testing.T, bucket string, isComplete bool) {
	count := 0
	for object, err := range s.cluster.Client.ListObjects(t.Context(), bucket+"/run/") {
		expected, exists := s.source[strings.TrimPrefix(object.Name, bucket+"/run/")]
		if err != nil || !exists || object.SHA256 != sha256.Sum256(expected) {
			t.Errorf("object %+v, %v: expected the bytes of a source file", object, err)
		}
		count++
	}
	if isComplete && count != len(s.source) {
		t.Errorf("%s has %d objects, expected %d", bucket, count, len(s.source))
	}
}

func (s *s3Suite) requireSteps(t *testing.T, tool s3Tool, bucket string, steps ...string) {
	t.Helper()
	for _, step := range steps {
		if err := s.runStep(t, tool, step, bucket, s.cluster.FormatS3URL(0)); err != nil {
			t.Fatal(err)
		}
	}
}

// runEachTool runs the tools in parallel, and returns when all have ended.
func (s *s3Suite) runEachTool(t *testing.T, test func(t *testing.T, tool s3Tool)) {
	var group sync.WaitGroup
	for _, tool := range s.tools {
		group.Go(func() { t.Run(tool.name, func(t *testing.T) { test(t, tool) }) })
	}
	group.Wait()
}

func TestS3ToolsWithCredentials(t *testing.T) {
	t.Parallel()
	s := startS3Suite(t, localcluster.Config{Secure: true})
	s.runEachTool(t, func(t *testing.T, tool s3Tool) {
		endpoint := s.cluster.FormatS3URL(0)
		if tool.name == "samtools" {
			// Version 1.16 writes only to a server whose authority the system trusts.
			endpoint = s.startProxy(t, func(*http.Response) {})
		}
		testutil.RequireNoError(t, s.runStep(t, tool, "write", tool.name, endpoint))
		s.requireSteps(t, tool, tool.name, "read")
		for _, step := range tool.otherSteps {
			t.Run(step, func(t *testing.T) {
				if step == "mount" {
					requireFUSE(t)
				}
				s.requireSteps(t, tool, tool.name, step)
			})
		}
	})
}

func TestS3ToolsUnderFailures(t *testing.T) {
	t.Parallel()
	s := startS3Suite(t, localcluster.Config{})
	s.runEachTool(t, func(t *testing.T, tool s3Tool) {
		s.requireSteps(t, tool, tool.name, "write", "read")
		if tool.name == "samtools" {
			s.requireSteps(t, tool, tool.name, "overwrite")
		}

		// The server has acted on a request whose response is damaged, so a retry repeats the write.
		var responseCount atomic.Int64
		transient := s.startProxy(t, func(response *http.Response) {
			switch responseCount.Add(1) % 16 {
			case 3:
				refuseS3Response(response)
			case 8:
				cutOffResponse(response)
			}
		})
		s.writeAndRead(t, tool, tool.name+"-transient", transient)

		permanent := s.startProxy(t, func(response *http.Response) {
			if response.Request.Method == http.MethodGet && response.ContentLength > 50_000 {
				refuseS3Response(response)
			}
		})
		if s.runStep(t, tool, "read", tool.name, permanent) == nil {
			t.Errorf("%s succeeded although its large downloads were refused", tool.name)
		}
		s.checkLateFailure(t, tool)
	})

	// Each tool is in its first write when a tail of each chain is killed.
	var started sync.WaitGroup
	started.Add(len(s.tools))
	killed := make(chan struct{})
	go func() {
		defer close(killed)
		started.Wait()
		for _, name := range []string{"server-2", "server-5"} {
			if err := s.cluster.Kill(name); err != nil {
				t.Error(err)
			}
		}
	}()
	s.runEachTool(t, func(t *testing.T, tool s3Tool) {
		reportStart := sync.OnceFunc(started.Done)
		defer reportStart()
		endpoint := s.startProxy(t, func(response *http.Response) {
			if response.Request.Method == http.MethodPut {
				reportStart()
				started.Wait()
			}
		})
		s.writeAndRead(t, tool, tool.name+"-killed", endpoint)
	})
	<-killed
}

// writeAndRead allows each step to fail. A write that succeeds must be readable from a healthy server.
func (s *s3Suite) writeAndRead(t *testing.T, tool s3Tool, bucket, endpoint string) {
	if err := s.runStep(t, tool, "write", bucket, endpoint); err != nil {
		t.Logf("a failure is allowed: %.600v", err)
		bucket = tool.name
	} else if !tool.storesFiles {
		s.requireSteps(t, tool, bucket, "read")
	}
	if err := s.runStep(t, tool, "read", bucket, endpoint); err != nil {
		t.Logf("a failure is allowed: %.600v", err)
	}
}

// checkLateFailure answers each completion of a multipart upload as a server does that fails after its status line.
func (s *s3Suite) checkLateFailure(t *testing.T, tool s3Tool) {
	var hasFailed atomic.Bool
	proxy := s.newProxy(t, func(*http.Response) {})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPost || !request.URL.Query().Has("uploadId") {
			proxy.ServeHTTP(writer, request)
			return
		}
		hasFailed.Store(true)
		_, _ = io.Copy(io.Discard, request.Body)
		writer.Header().Set("Connection", "close")
		_, _ = io.WriteString(writer, xml.Header+"  <Error><Code>AccessDenied</Code><Message>injected</Message><LastModified></LastModified></Error>")
	}))
	defer server.Close()
	err := s.runStep(t, tool, "write", tool.name+"-late", server.URL)
	if (err != nil) != hasFailed.Load() {
		t.Errorf("%s: write = %v with has_failed_completion=%t, expected an error exactly after such a failure", tool.name, err, hasFailed.Load())
	}
	t.Logf("%s: has_failed_completion=%t", tool.name, hasFailed.Load())
}

func refuseS3Response(response *http.Response) {
	refuseResponse(response)
	response.Body = io.NopCloser(strings.NewReader("<Error><Code>ServiceUnavailable</Code><Message>injected</Message></Error>"))
}

// startProxy returns the URL of a newProxy.
func (s *s3Suite) startProxy(t *testing.T, modifyResponse func(*http.Response)) string {
	server := httptest.NewServer(s.newProxy(t, modifyResponse))
	t.Cleanup(server.Close)
	return server.URL
}

// newProxy returns a proxy for server-0 that passes each response to modifyResponse.
func (s *s3Suite) newProxy(t *testing.T, modifyResponse func(*http.Response)) http.Handler {
	target, err := url.Parse(s.cluster.FormatS3URL(0))
	testutil.RequireNoError(t, err)
	proxy := &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(target)
			request.Out.Host = request.In.Host // The signature covers it.
		},
		Transport: &http.Transport{TLSClientConfig: s.cluster.ClientConfig().TLS, DisableCompression: true},
		ModifyResponse: func(response *http.Response) error {
			modifyResponse(response)
			return nil
		},
		FlushInterval: -1,
		ErrorLog:      log.New(io.Discard, "", 0),
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		proxy.ServeHTTP(entityTagWriter{writer}, request)
	})
}

// entityTagWriter restores the spelling "ETag", which samtools needs and a ReverseProxy changes.
type entityTagWriter struct{ http.ResponseWriter }

func (w entityTagWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w entityTagWriter) WriteHeader(status int) {
	if tags, hasTag := w.Header()["Etag"]; hasTag {
		w.Header().Del("Etag")
		w.Header()["ETag"] = tags
	}
	w.ResponseWriter.WriteHeader(status)
}

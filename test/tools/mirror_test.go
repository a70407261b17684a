//go:build tools

package tools_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/storetest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/access"
)

const bucketName, accessKeyID, secretAccessKey = "mirror", "mirror-agent", "mirror-secret"

// newMinIOCommand serves S3 at basePort.
func newMinIOCommand(t *testing.T, directory string, basePort int) *exec.Cmd {
	command := exec.CommandContext(t.Context(), findCondaProgram(t, "minio"), "server", "--quiet", "--certs-dir", t.TempDir(), "--address", fmt.Sprint("127.0.0.1:", basePort), directory)
	command.Env = append(os.Environ(), "MINIO_ROOT_USER="+accessKeyID, "MINIO_ROOT_PASSWORD="+secretAccessKey, "MINIO_BROWSER=off", "MINIO_UPDATE=off")
	return command
}

// newSeaweedCommand serves S3 at basePort, and uses the next 7 ports too.
func newSeaweedCommand(t *testing.T, directory string, basePort int) *exec.Cmd {
	identities := filepath.Join(t.TempDir(), "s3.json")
	testutil.RequireNoError(t, os.WriteFile(identities, fmt.Appendf(nil,
		`{"identities":[{"name":"agent","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin","Read","Write","List"]}]}`, accessKeyID, secretAccessKey), 0o600))
	arguments := []string{
		"server", "-dir", directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3", "-s3.config", identities, "-s3.port.iceberg=0",
		"-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=0", "-master.telemetry=false",
	}
	for index, service := range []string{"s3", "master", "volume", "filer"} {
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, basePort+2*index), fmt.Sprintf("-%s.port.grpc=%d", service, basePort+2*index+1))
	}
	command := exec.CommandContext(t.Context(), findCondaProgram(t, "weed"), arguments...)
	command.Dir = directory
	return command
}

// startBucket runs an S3 service on loopback until the test ends. It returns its URL and a client, once that has created the bucket.
func startBucket(t *testing.T, newCommand func(t *testing.T, directory string, basePort int) *exec.Cmd) (endpoint string, bucket *minio.Client) {
	ports, err := localcluster.ReservePorts(8)
	testutil.RequireNoError(t, err)
	t.Cleanup(ports.Release)
	var output bytes.Buffer
	command := newCommand(t, t.TempDir(), ports.Base)
	command.Stdout, command.Stderr, command.SysProcAttr = &output, &output, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		t.Fatalf("start %s, which .ci/install-tools installs: %v", command.Args[0], err)
	}
	t.Cleanup(func() {
		_ = command.Wait() // The end of the test kills it.
		if t.Failed() {
			t.Logf("output of %s:\n%s", command.Args[0], output.Bytes()[max(0, output.Len()-3000):])
		}
	})
	address := fmt.Sprint("127.0.0.1:", ports.Base)
	bucket, err = minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKeyID, secretAccessKey, ""), Region: "us-east-1", MaxRetries: 1})
	testutil.RequireNoError(t, err)
	testutil.WaitUntil(t, "the bucket takes an object", func() error {
		_ = bucket.MakeBucket(t.Context(), bucketName, minio.MakeBucketOptions{}) // The upload shows whether it exists.
		_, err := bucket.PutObject(t.Context(), bucketName, "probe", bytes.NewReader(make([]byte, 100_000)), 100_000, minio.PutObjectOptions{})
		return err
	})
	return "http://" + address, bucket
}

func listStoreFlags(t *testing.T, endpoint, location, secret string) []string {
	path := filepath.Join(t.TempDir(), "s3.ini")
	// This is how an editor on Windows saves the file.
	content := fmt.Sprintf("\ufeff[default]\r\naws_access_key_id = %s\r\naws_secret_access_key = %s \r\n", accessKeyID, secret)
	testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return []string{"--store", location, "--s3-endpoint", endpoint, "--s3-credentials-file", path}
}

// setMinIOQuota limits the bucket through MinIO's admin API. A quotaBytes of 0 removes the limit.
func setMinIOQuota(t *testing.T, endpoint string, quotaBytes int) {
	t.Helper()
	body := fmt.Appendf(nil, `{"quota":%d,"quotatype":"hard"}`, quotaBytes)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, endpoint+"/minio/admin/v3/set-bucket-quota?bucket="+bucketName, bytes.NewReader(body))
	testutil.RequireNoError(t, err)
	request.Header.Set("X-Amz-Content-Sha256", fmt.Sprintf("%x", sha256.Sum256(body)))
	response, err := http.DefaultClient.Do(signer.SignV4(*request, accessKeyID, secretAccessKey, "", "us-east-1"))
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		t.Fatalf("setting quota_bytes=%d got status %d, expected %d", quotaBytes, response.StatusCode, http.StatusOK)
	}
}

func TestMirrorWaitNamesAFullBucketAndRefusedCredentials(t *testing.T) {
	t.Parallel()
	endpoint, _ := startBucket(t, newMinIOCommand)
	location := "s3://" + bucketName + "/site/"
	cluster := clustertest.StartHTTP(t, localcluster.Config{Chains: 1, RegistryNodes: 1, ArchiveDisks: 1, Secure: true})
	testutil.RequireNoError(t, cluster.StartMirror(t.Context(), listStoreFlags(t, endpoint, location, secretAccessKey)...))
	config := cluster.ClientConfig()
	config.Token, _ = cluster.IssueToken(t, access.RoleAppend, "lab")
	instrument, err := client.New(config)
	testutil.RequireNoError(t, err)
	defer instrument.Close()
	runMirror := func(tokenFile string, arguments ...string) (string, error) {
		arguments = slices.Concat([]string{"mirror"}, arguments, cluster.ListClientFlags(tokenFile))
		output, err := exec.CommandContext(t.Context(), clustertest.BuildExecutable(t), arguments...).CombinedOutput()
		return string(output), err
	}
	requireUnmirrored := func(cause string) {
		testutil.WaitUntil(t, "mirror wait says "+cause, func() error {
			output, err := runMirror(cluster.TokenFile(), "wait", "--wait", "2s")
			if err == nil {
				t.Fatalf("mirror wait succeeds with %q, expected a failure with %q", output, cause)
			}
			if !strings.Contains(output, cause) {
				return errors.New(output)
			}
			return nil
		})
	}

	setMinIOQuota(t, endpoint, 100_000)
	_, err = instrument.Append(t.Context(), "lab/camera", clustertest.GenerateContent(1<<20))
	testutil.RequireNoError(t, err)
	requireUnmirrored("is full")

	cluster.KillMirror()
	setMinIOQuota(t, endpoint, 0)
	withWrongSecret := append([]string{"run", "--key-file", cluster.MirrorKeyFile()}, listStoreFlags(t, endpoint, location, "another-secret")...)
	if output, err := runMirror(cluster.MirrorTokenFile(), withWrongSecret...); err == nil || !strings.Contains(output, "refuses the credentials") {
		t.Errorf("mirror run with a wrong secret: %v: %s; expected that the store refuses the credentials", err, output)
	}
	requireUnmirrored("refuses the credentials")

	testutil.RequireNoError(t, cluster.StartMirror(t.Context(), listStoreFlags(t, endpoint, location, secretAccessKey)...))
	if output, err := runMirror(cluster.TokenFile(), "wait", "--wait", "2m"); err != nil {
		t.Errorf("mirror wait with a working bucket: %v: %s", err, output)
	}
}

func TestMirrorInMinIO(t *testing.T)     { testMirrorInBucket(t, newMinIOCommand) }
func TestMirrorInSeaweedFS(t *testing.T) { testMirrorInBucket(t, newSeaweedCommand) }

func testMirrorInBucket(t *testing.T, newCommand func(*testing.T, string, int) *exec.Cmd) {
	t.Parallel()
	endpoint, bucket := startBucket(t, newCommand)
	store, err := objectstore.NewS3(objectstore.S3Config{
		Location: "s3://" + bucketName + "/conformance", Endpoint: endpoint, Region: "us-east-1", AccessKeyID: accessKeyID, SecretAccessKey: secretAccessKey,
	})
	testutil.RequireNoError(t, err)
	storetest.CheckConformance(t, store)

	location := "s3://" + bucketName + "/site/"
	cluster := clustertest.StartHTTP(t, localcluster.Config{Chains: 1, RegistryNodes: 1, ArchiveDisks: 1, Secure: true, ServerArguments: []string{"--pack-size", "20MiB"}})
	if err := cluster.StartMirror(t.Context(), listStoreFlags(t, endpoint, location, "another-secret")...); err == nil || !strings.Contains(err.Error(), "refuses the credentials") {
		t.Errorf("with a wrong secret: error = %v, expected that the store refuses the credentials", err)
	}
	if err := cluster.StartMirror(t.Context(), listStoreFlags(t, endpoint, "s3://missing", secretAccessKey)...); err == nil || !strings.Contains(err.Error(), `bucket "missing" does not exist`) {
		t.Errorf("without the bucket: error = %v, expected that it does not exist", err)
	}
	flags := listStoreFlags(t, endpoint, location, secretAccessKey)
	testutil.RequireNoError(t, cluster.StartMirror(t.Context(), flags...))

	withAdminToken := slices.Concat([]string{"mirror", "run", "--key-file", cluster.MirrorKeyFile()}, flags, cluster.ListClientFlags(cluster.TokenFile()))
	if output, err := exec.CommandContext(t.Context(), clustertest.BuildExecutable(t), withAdminToken...).CombinedOutput(); err == nil || !bytes.Contains(output, []byte("role mirror")) {
		t.Errorf("mirror run with an admin token: %v: %s; expected that it needs the role mirror", err, output)
	}

	config := cluster.ClientConfig()
	config.Token, _ = cluster.IssueToken(t, access.RoleAppend, "lab")
	instrument, err := client.New(config)
	testutil.RequireNoError(t, err)
	defer instrument.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	blobs := map[client.Receipt][]byte{}
	for index := range 5 {
		content := clustertest.GenerateContent(6<<20 + index)
		receipt, err := instrument.Append(ctx, "lab/camera", content)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, instrument.WaitUntilMirrored(ctx))
		blobs[receipt] = content
	}
	testutil.WaitUntilTrue(t, "a pack of several parts replaces the first chunk", func() bool {
		for object := range bucket.ListObjectsIter(ctx, bucketName, minio.ListObjectsOptions{Prefix: "site/", Recursive: true}) {
			if object.Err != nil || strings.Contains(object.Key, "/chunks/") && strings.Contains(object.Key, "/0000000000000000-") {
				return false
			}
		}
		return true
	})
	runMirror := func(arguments ...string) []byte {
		var diagnostics bytes.Buffer
		command := exec.CommandContext(ctx, clustertest.BuildExecutable(t), slices.Concat([]string{"mirror"}, arguments, flags, []string{"--key-file", cluster.MirrorEscrowKeyFile()})...)
		command.Stderr = &diagnostics
		output, err := command.Output()
		if err != nil {
			t.Fatalf("mirror %s: %v: %s", arguments[0], err, &diagnostics)
		}
		return output
	}
	if output := runMirror(append([]string{"verify", "--full"}, cluster.ListClientFlags(cluster.MirrorTokenFile())...)...); bytes.Contains(output, []byte("repaired")) {
		t.Errorf("verify prints %q, expected no damage", output)
	}
	// The first blob is in a pack by now, and the last one in a chunk.
	var directories []string
	for _, node := range cluster.Nodes() {
		directories = append(directories, node.DataDirectories...)
	}
	for _, content := range blobs {
		testutil.InvertStoredBytes(t, directories, content[len(content)/2:][:16], 1)
	}
	config.Token, _ = cluster.IssueToken(t, access.RoleRead, "lab")
	analyst, err := client.New(config)
	testutil.RequireNoError(t, err)
	defer analyst.Close()
	for receipt, expected := range blobs {
		if actual, err := analyst.ReadReceipt(ctx, receipt); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("read of %+v, which every server has damaged = %d bytes, %v; expected the blob", receipt, len(actual), err)
		}
	}
	cluster.Stop()
	for receipt, expected := range blobs {
		if actual := runMirror("read", receipt.File, fmt.Sprint(receipt.Offset), fmt.Sprint(receipt.Length)); !bytes.Equal(actual, expected) {
			t.Errorf("mirror read of %+v returns %d other bytes", receipt, len(actual))
		}
	}
}

//go:build tools

package tools_test

import (
	"os"
	"testing"

	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// s3fsFuseScript writes through one mount, and reads the objects over HTTP.
const s3fsFuseScript = `
	mount_point=$HOME/mount
	mkdir "$mount_point"
	echo any:any >"$HOME/password"
	chmod 600 "$HOME/password"
	s3fs lab1 "$mount_point" -o "use_path_request_style,url=$S3_URL,passwd_file=$HOME/password"
	trap 'fusermount3 -uz "$mount_point"' EXIT
	echo 42 >"$mount_point/builtin"
	seq 3 | sort >"$mount_point/pipeline"
	if cp /dev/null "$mount_point/empty"; then exit 1; fi
	curl --fail -sS -O "$URL/v1/objects/lab1/builtin" -O "$URL/v1/objects/lab1/pipeline"`

func TestRedirectionOnS3FSFuseStoresItsBytes(t *testing.T) {
	requireFUSE(t)
	cluster := clustertest.StartHTTP(t, localcluster.Config{Chains: 1, RegistryNodes: 1, S3: true})
	cluster.PutObject(t, "lab1/first", []byte("creates the bucket"))
	r := recipe{tool: "s3fs-fuse", language: "sh", code: s3fsFuseScript, expected: fileTree{"builtin": []byte("42\n"), "pipeline": []byte("1\n2\n3\n")}}
	testutil.RequireNoError(t, r.run(t, "AWS_EC2_METADATA_DISABLED=true", "PATH="+os.Getenv("PATH"), "URL="+cluster.URL, "S3_URL="+cluster.FormatS3URL(0)))
}

//go:build linux && long

package security_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestHeadRefusesInvalidManifests(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	writer := createWriter(t, c)
	valid := manifest.Manifest{Summary: manifest.Summary{SHA256: client.SHA256{1}}}
	version1 := manifest.Manifest{}
	oversized := manifest.Manifest{Summary: manifest.Summary{Size: manifest.MaxManifestBytes}, Inline: make([]byte, manifest.MaxManifestBytes)}
	for _, testCase := range []struct {
		name                string
		attributes, encoded []byte
		expected            error
	}{
		{"valid", valid.Append(nil), valid.Encode(), nil},
		{"version-1", version1.Append(nil), version1.Encode(), nil},
		{"no-attributes", nil, valid.Encode(), protocol.InvalidArgument},
		{"other-attributes", version1.Append(nil), valid.Encode(), protocol.InvalidArgument},
		{"truncated", valid.Append(nil), valid.Append(nil), protocol.InvalidArgument},
		{"unknown-version", []byte{9}, []byte{9}, protocol.InvalidArgument},
		{"oversized", oversized.Append(nil), oversized.Encode(), protocol.InvalidArgument},
		{manifest.FormatBlobPrefix("valid"), version1.Append(nil), version1.Encode(), protocol.InvalidArgument},
	} {
		if err := writeManifest(t, c, writer, testCase.name, testCase.attributes, testCase.encoded); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: write = %v, expected %v", testCase.name, err, testCase.expected)
		}
	}
}

// putOverHTTP returns the response's status.
func (c caller) putOverHTTP(t *testing.T, cluster *deploymenttest.Cluster, name string, content []byte) int {
	server := cluster.Inventory.Servers[0]
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, fmt.Sprintf("https://%s:%d/v1/objects/%s", server.Address, server.Port+1, name), bytes.NewReader(content))
	testutil.RequireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.newHTTPClient(t).Do(request)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestGatewayHasOnlyThePermissionsOfItsCaller(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	writer := createWriter(t, c)
	admin := caller{tls: writer.tls, token: createToken(t, c, "administrator", "--role=admin")}

	// A version 1 manifest can point to a short blob of the stream that has its name.
	for name, guess := range map[string][]byte{"right": []byte("yes"), "wrong": []byte("no!")} {
		receipt, err := c.Client.Append(t.Context(), name, []byte("yes"))
		testutil.RequireNoError(t, err)
		file, err := record.ParseFileName(receipt.File)
		testutil.RequireNoError(t, err)
		forged := manifest.Manifest{Summary: manifest.Summary{Size: 3, Checksum: client.ComputeChecksum(guess)}}
		forged.Root = manifest.Node{Height: 1, Pointers: []manifest.BlobPointer{{File: file, Offset: uint64(receipt.Offset), Length: 3, Checksum: forged.Checksum, Span: 3}}}
		testutil.RequireNoError(t, writeManifest(t, c, writer, name, forged.Append(nil), forged.Encode()))
		if actual := writer.putOverHTTP(t, c, name, guess); actual != http.StatusForbidden {
			t.Errorf("%s guess: status = %d, expected %d", name, actual, http.StatusForbidden)
		}
	}

	content := make([]byte, 512<<10)
	_, _ = rand.NewChaCha8([32]byte{2}).Read(content)
	_, err := c.Client.PutObject(t.Context(), "damaged", bytes.NewReader(content))
	testutil.RequireNoError(t, err)
	damageEveryCopy(t, c, content[len(content)-6000:][:32], 4096)
	if actual := writer.putOverHTTP(t, c, "damaged", content); actual != http.StatusInternalServerError {
		t.Errorf("restoration with an append token: status = %d, expected %d", actual, http.StatusInternalServerError)
	}
	if actual := admin.putOverHTTP(t, c, "damaged", content); actual != http.StatusCreated {
		t.Errorf("restoration with an admin token: status = %d, expected %d", actual, http.StatusCreated)
	}
	expectObjectContent(t, c, "damaged", content)
}

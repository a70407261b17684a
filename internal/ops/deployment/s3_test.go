package deployment

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

func TestS3PortGivesOnlyItsServersAddressAndKey(t *testing.T) {
	directory := generateRunningCluster(t)
	result, err := generate(t, directory, sampleFile+"s3-port = 9000\n[[host]]\nname = \"c\"\nservers = 2\ns3-port = 9000\n")
	if err != nil || !slices.Equal(result.UpdatedNodes, []string{"b-s0"}) {
		t.Fatalf("result = %+v, %v; expected that b-s0 is updated", result, err)
	}
	inventory, err := directory.ReadInventory()
	testutil.RequireNoError(t, err)
	files := readTree(t, directory)
	for _, node := range inventory.listNodes() {
		expected, hasS3 := map[string]string{"b-s0": "s3 = '0.0.0.0:9000'", "c-s0": "s3 = '0.0.0.0:9000'", "c-s1": "s3 = '0.0.0.0:9001'"}[node.Name]
		configuration := files[filepath.Join(directory.NodeDirectory(node), ServerFileName)]
		hasKey := security.HasS3Keys(directory.NodeDirectory(node))
		if hasKey != hasS3 || strings.Contains(configuration, "s3 = ") != hasS3 || !strings.Contains(configuration, expected) {
			t.Errorf("%s has key=%t and the configuration %q, expected key=%t and %q", node.Name, hasKey, configuration, hasS3, expected)
		}
	}

	token, err := security.ReadTokenFile(directory.AdminTokenFile())
	testutil.RequireNoError(t, err)
	output := filepath.Join(t.TempDir(), "credentials")
	testutil.RequireNoError(t, directory.ExportS3Credentials(token, output))
	if err := directory.ExportS3Credentials(token, output); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second export: error = %v, expected fs.ErrExist", err)
	}
}

func TestS3PortMustBeFreeAndValid(t *testing.T) {
	for port, expected := range map[string]string{"7101": "would both listen on b:7101", "65536": "port of b-s0 is 65536", "-1": "port of b-s0 is -1"} {
		if _, err := parseFile("cluster.toml", []byte(sampleFile+"s3-port = "+port)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("s3-port = %s: error = %v, expected %q", port, err, expected)
		}
	}
}

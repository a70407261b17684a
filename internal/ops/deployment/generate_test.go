package deployment

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/wire/access"
)

func generate(t *testing.T, directory Directory, content string) (*Result, error) {
	t.Helper()
	file, err := parseFile("cluster.toml", []byte(content))
	if err != nil {
		t.Fatal(err)
	}
	return directory.Generate(file, nil)
}

// generateRunningCluster returns a deployment of sampleFile whose registry was initialized.
func generateRunningCluster(t *testing.T) Directory {
	t.Helper()
	directory := Directory(filepath.Join(t.TempDir(), "deployment"))
	if _, err := generate(t, directory, sampleFile); errors.Join(err, directory.RemoveFirstMap()) != nil {
		t.Fatal(err)
	}
	return directory
}

func readTree(t *testing.T, directory Directory) map[string]string {
	t.Helper()
	files := map[string]string{}
	err := filepath.WalkDir(string(directory), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			content, err := os.ReadFile(path)
			files[path] = string(content)
			return err
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func TestGenerateAddsHostsAndKeepsEveryOtherFile(t *testing.T) {
	directory := generateRunningCluster(t)
	before := readTree(t, directory)
	result, err := generate(t, directory, sampleFile+"[[host]]\nname = \"c\"\nservers = 2\n")
	if err != nil || !slices.Equal(result.CreatedNodes, []string{"c-s0", "c-s1"}) || result.UpdatedNodes != nil || result.FirstMap != nil {
		t.Fatalf("result = %+v, %v; expected two new nodes and no map", result, err)
	}
	after := readTree(t, directory)
	for path, expected := range before {
		if path != directory.inventoryFile() && path != directory.EnvironmentFile() && after[path] != expected {
			t.Errorf("%s has changed", path)
		}
	}
}

func TestGenerateKeepsTheDisksOfARemovedServer(t *testing.T) {
	directory := generateRunningCluster(t)
	for _, step := range []struct {
		hostKeys string
		expected [][]string
	}{
		{"servers = 2\ndisks = ['/x', '/y']", [][]string{{"/x"}, {"/y"}}},
		{"servers = 1\ndisks = ['/x', '/y']", [][]string{{"/x"}, nil}},
		{"servers = 1\ndisks = ['/x', '/y']", [][]string{{"/x"}, nil}},
		{"servers = 2\ndisks = ['/x', '/y']", [][]string{{"/x"}, {"/y"}}},
		{"servers = 1\ndisks = ['/x']", [][]string{{"/x"}, nil}},
		{"servers = 1\ndisks = ['/x', '/y']", [][]string{{"/x", "/y"}, nil}},
	} {
		_, generateError := generate(t, directory, sampleFile+"[[host]]\nname = 'c'\n"+step.hostKeys)
		inventory, err := directory.ReadInventory()
		if err := errors.Join(generateError, err); err != nil {
			t.Fatal(err)
		}
		actual := [][]string{findNode(inventory.Servers, "c-s0").Disks, findNode(inventory.Servers, "c-s1").Disks}
		if !reflect.DeepEqual(actual, step.expected) {
			t.Fatalf("%q: disks = %q, expected %q", step.hostKeys, actual, step.expected)
		}
	}
}

func TestGenerateAssignsOrNamesEveryListedDisk(t *testing.T) {
	for _, testCase := range []struct {
		name          string
		directory     Directory
		expectedDisks []string
		isNamed       bool
	}{
		{"before the first deployment", Directory(t.TempDir()), []string{"/x", "/y"}, false},
		{"in use", generateRunningCluster(t), []string{"/x"}, true},
	} {
		var result *Result
		for _, serverCount := range []string{"2", "1", "1"} {
			var err error
			if result, err = generate(t, testCase.directory, sampleFile+"[[host]]\nname = 'c'\ndisks = ['/x', '/y']\nservers = "+serverCount); err != nil {
				t.Fatal(err)
			}
		}
		inventory, err := testCase.directory.ReadInventory()
		if err != nil {
			t.Fatal(err)
		}
		actualDisks := findNode(inventory.Servers, "c-s0").Disks
		isNamed := strings.Contains(strings.Join(result.Warnings, "\n"), `"/y"`)
		if !reflect.DeepEqual(actualDisks, testCase.expectedDisks) || isNamed != testCase.isNamed {
			t.Errorf("%s: disks = %q, warnings = %q; expected %q and is_named=%t", testCase.name, actualDisks, result.Warnings, testCase.expectedDisks, testCase.isNamed)
		}
	}
}

func TestGenerateNeverCreatesSecondAuthority(t *testing.T) {
	directory := generateRunningCluster(t)
	if err := os.RemoveAll(directory.authorityDirectory()); err != nil {
		t.Fatal(err)
	}
	if _, err := generate(t, directory, sampleFile); err != nil {
		t.Errorf("without new nodes: error = %v, expected nil", err)
	}
	if _, err := generate(t, directory, sampleFile+"[[host]]\nname = \"c\"\n"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("with a new node: error = %v, expected %v", err, fs.ErrNotExist)
	}
}

func TestGenerateRefusesIncompatibleChanges(t *testing.T) {
	directory := generateRunningCluster(t)
	expected := readTree(t, directory)
	for message, content := range map[string]string{
		"belongs to cluster":  strings.Replace(sampleFile, "archive", "other", 1),
		"insecure is true":    "insecure = true\n" + sampleFile,
		"would move from b:7": sampleFile + "port = 7200\n",
	} {
		if _, err := generate(t, directory, content); err == nil || !strings.Contains(err.Error(), message) {
			t.Errorf("error = %v, expected %q", err, message)
		}
	}
	if _, err := generate(t, Directory(filepath.Dir(string(directory))), sampleFile); err == nil {
		t.Error("a directory with other files was accepted")
	}
	if _, err := directory.CreateToken(directory.AdminTokenFile(), access.RoleRead, nil, 0); !errors.Is(err, fs.ErrExist) {
		t.Errorf("existing token file: error = %v, expected %v", err, fs.ErrExist)
	}
	if !reflect.DeepEqual(readTree(t, directory), expected) {
		t.Error("a refused change modified the deployment")
	}
}

func TestAssignDisksNeverMovesDisk(t *testing.T) {
	var servers []Node
	for _, step := range []struct {
		serverCount     int
		disks, expected string
	}{
		{2, "a", "a|a"},
		{2, "a b c d", "a b d|a c"},
		{2, "e d c b", "b d|c e"},
		{3, "b c d e", "b d|c e|b"},
		{4, "b c d e f", "b d|c e|b|f"},
	} {
		servers = assignDisks(host{name: "h", serverCount: step.serverCount, disks: strings.Fields(step.disks)}, servers)
		var actual []string
		for _, server := range servers {
			actual = append(actual, strings.Join(server.Disks, " "))
		}
		if strings.Join(actual, "|") != step.expected {
			t.Errorf("disks %q: assignment = %q, expected %q", step.disks, actual, step.expected)
		}
	}
}

func TestReclassifiedDiskStaysWithItsServer(t *testing.T) {
	servers := assignDisks(host{name: "h", serverCount: 2, disks: []string{"a", "b", "c"}}, nil)
	servers = assignDisks(host{name: "h", serverCount: 2, disks: []string{"ssd"}, archiveDisks: []string{"d", "c", "b", "a"}}, servers)
	actual := [][]string{servers[0].Disks, servers[0].ArchiveDisks, servers[1].Disks, servers[1].ArchiveDisks}
	if expected := [][]string{{"ssd"}, {"a", "c"}, {"ssd"}, {"b", "d"}}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("log and archive disks = %q, expected %q", actual, expected)
	}
}

func TestExampleFileGivesFleet(t *testing.T) {
	file, err := ReadFile("../../../deploy/cluster.toml")
	if err != nil {
		t.Fatal(err)
	}
	result, err := Directory(t.TempDir()).Generate(file, nil)
	if err != nil {
		t.Fatal(err)
	}
	if len(result.FirstMap.Chains) != 20 || len(result.FirstMap.Spares) != 3 || result.Warnings != nil {
		t.Errorf("%d chains, %d spares, warnings %q; expected 20, 3 and none", len(result.FirstMap.Chains), len(result.FirstMap.Spares), result.Warnings)
	}
}

// Every new client downloads the cluster map from an endpoint, so a few would be overloaded.
func TestEndpointsSpreadOverLargeFleet(t *testing.T) {
	directory := Directory(t.TempDir())
	if _, err := generate(t, directory, sampleFile+"[[host]]\nname = \"c{1..117}\"\n"); err != nil {
		t.Fatal(err)
	}
	content, err := os.ReadFile(directory.EnvironmentFile())
	if err != nil {
		t.Fatal(err)
	}
	_, rest, _ := strings.Cut(string(content), "ENDPOINTS='")
	list, _, _ := strings.Cut(rest, "'")
	if actual := len(slices.Compact(slices.Sorted(strings.SplitSeq(list, ",")))); actual != 100 {
		t.Errorf("121 servers give %d distinct endpoints, expected 100", actual)
	}
}

func TestFirstMapOfAnEarlierReleaseIsNoChangeOfTheChains(t *testing.T) {
	directory := Directory(filepath.Join(t.TempDir(), "deployment"))
	result, err := generate(t, directory, sampleFile)
	if err != nil {
		t.Fatal(err)
	}
	earlier := *result.FirstMap
	earlier.MinimumFormat = 0
	if !hasSameContent(&earlier, result.FirstMap) {
		t.Error("a map that differs only in minimum_format counts as changed")
	}
	earlier.SpareDelaySeconds++
	if hasSameContent(&earlier, result.FirstMap) {
		t.Error("a map with another spare delay counts as unchanged")
	}
}

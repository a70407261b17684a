//go:build long

// Package listing_test compares the listings of the Go client, the command line and
// HTTP with a model, for random names.
package listing_test

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"iter"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/cli"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

const seed, nameCount, queryCount = 1, 150, 150

// segments sort on both sides of "/", start with each other, and need escaping in a URL.
var segments = []string{"a", "a b", "a.", "a0", "ab", "#?%41+", "é", "\U0010ffff"}

func drawName(random *rand.Rand) string {
	parts := make([]string, 1+random.IntN(3))
	for index := range parts {
		parts[index] = segments[random.IntN(len(segments))]
	}
	return strings.Join(parts, "/")
}

// drawStart returns the first characters of name, possibly none or all.
func drawStart(random *rand.Rand, name string) string {
	characters := []rune(name)
	return string(characters[:random.IntN(len(characters)+1)])
}

// listModel is the specification of a listing.
func listModel(names []string, namePrefix, after string, isDelimited bool) (listed []string) {
	for _, name := range names {
		rest, isMatch := strings.CutPrefix(name, namePrefix)
		if directory, _, isNested := strings.Cut(rest, "/"); isDelimited && isNested {
			name = namePrefix + directory + "/"
		}
		if isMatch && name > after {
			listed = append(listed, name)
		}
	}
	slices.Sort(listed)
	return slices.Compact(listed)
}

// listDirectoryModel returns directory itself if it exists.
func listDirectoryModel(names []string, directory string) []string {
	if len(listModel(names, directory, "", false)) == 0 {
		return nil
	}
	return []string{directory}
}

type entry struct{ Name string }

func expectNames(t *testing.T, description string, entries []entry, expected []string) {
	t.Helper()
	if !slices.EqualFunc(entries, expected, func(e entry, name string) bool { return e.Name == name }) {
		t.Fatalf("seed=%d: %s = %q, expected %q", seed, description, entries, expected)
	}
}

func collectEntries[T any](t *testing.T, values iter.Seq2[T, error], getName func(T) string) (entries []entry) {
	t.Helper()
	for value, err := range values {
		testutil.RequireNoError(t, err)
		entries = append(entries, entry{getName(value)})
	}
	return entries
}

func runListCommand(t *testing.T, cluster *clustertest.HTTPCluster, arguments ...string) (entries []entry) {
	t.Helper()
	var stdout, stderr bytes.Buffer
	arguments = append(arguments, "--json", "--endpoints", strings.Join(cluster.ClientConfig().Endpoints, ","))
	if exitCode := cli.Run(t.Context(), arguments, nil, &stdout, &stderr); exitCode != 0 {
		t.Fatalf("%q exited with %d: %s", arguments, exitCode, &stderr)
	}
	testutil.RequireNoError(t, json.Unmarshal(stdout.Bytes(), &entries))
	return entries
}

type page struct {
	Entries, Files []entry
	NextAfter      string `json:"next_after"`
}

// fetchPage returns an empty page for 404.
func fetchPage(t *testing.T, cluster *clustertest.HTTPCluster, path string, query url.Values) (result page) {
	t.Helper()
	target := url.URL{Path: path, RawQuery: query.Encode()}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.URL+target.String(), nil)
	testutil.RequireNoError(t, err)
	response, err := http.DefaultClient.Do(request)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK && response.StatusCode != http.StatusNotFound {
		t.Fatalf("GET %s: status %d, expected 200 or 404", &target, response.StatusCode)
	}
	testutil.RequireNoError(t, json.NewDecoder(response.Body).Decode(&result))
	return result
}

// fetchProperties returns the names that the links of a WebDAV listing resolve to, or none for 404.
func fetchProperties(t *testing.T, cluster *clustertest.HTTPCluster, name, depth string) (entries []entry) {
	t.Helper()
	target := url.URL{Path: "/v1/objects/" + name}
	request, err := http.NewRequestWithContext(t.Context(), "PROPFIND", cluster.URL+target.String(), nil)
	testutil.RequireNoError(t, err)
	request.Header.Set("Depth", depth)
	response, err := http.DefaultClient.Do(request)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotFound {
		return nil
	}
	if response.StatusCode != http.StatusMultiStatus {
		t.Fatalf("PROPFIND %s: status %d, expected 207 or 404", &target, response.StatusCode)
	}
	var multistatus struct {
		Links []string `xml:"response>href"`
	}
	testutil.RequireNoError(t, xml.NewDecoder(response.Body).Decode(&multistatus))
	for _, link := range multistatus.Links {
		resolved, err := target.Parse(link)
		testutil.RequireNoError(t, err)
		entries = append(entries, entry{strings.TrimPrefix(resolved.Path, "/v1/objects/")})
	}
	return entries
}

func TestListingsMatchModel(t *testing.T) {
	cluster := clustertest.StartHTTP(t, localcluster.Config{RegistryNodes: 1})
	random := rand.New(rand.NewPCG(seed, 0))
	var objects, files []string
	for range nameCount {
		name := drawName(random)
		cluster.PutObject(t, name, nil)
		receipt, err := cluster.Client.Append(t.Context(), name, []byte("frame"), client.Pinned())
		testutil.RequireNoError(t, err)
		objects = append(objects, name)
		files = append(files, receipt.File)
	}
	for range queryCount {
		name := drawName(random)
		namePrefix := drawStart(random, name+"/")
		for _, after := range []string{"", namePrefix, drawStart(random, name+"/"), drawStart(random, namePrefix+drawName(random)+"/")} {
			checkClientObjects(t, cluster, objects, namePrefix, after)
		}
		checkObjectInterfaces(t, cluster, objects, namePrefix)
		directory := namePrefix[:strings.LastIndex(namePrefix, "/")+1]
		checkFiles(t, cluster, files, directory, drawStart(random, files[random.IntN(len(files))]), 10+random.IntN(40))
	}
}

func checkClientObjects(t *testing.T, cluster *clustertest.HTTPCluster, objects []string, namePrefix, after string) {
	for isDelimited, options := range map[bool][]client.ListOption{false: {client.StartAfter(after)}, true: {client.StartAfter(after), client.Delimited()}} {
		actual := collectEntries(t, cluster.Client.ListObjects(t.Context(), namePrefix, options...), func(o client.Object) string { return o.Name })
		expectNames(t, fmt.Sprintf("ListObjects(%q, after=%q, delimited=%t)", namePrefix, after, isDelimited), actual, listModel(objects, namePrefix, after, isDelimited))
	}
}

func checkObjectInterfaces(t *testing.T, cluster *clustertest.HTTPCluster, objects []string, namePrefix string) {
	expectNames(t, "ls -r "+namePrefix, runListCommand(t, cluster, "ls", "-r", namePrefix), listModel(objects, namePrefix, "", false))

	expected := listModel(objects, namePrefix, "", true)
	if namePrefix == "" || strings.HasSuffix(namePrefix, "/") {
		expectNames(t, "index of "+namePrefix, fetchPage(t, cluster, "/v1/objects/"+namePrefix, url.Values{"format": {"json"}}).Entries, expected)
		expectNames(t, "PROPFIND "+namePrefix, fetchProperties(t, cluster, namePrefix, "1"), append(listDirectoryModel(objects, namePrefix), expected...))
		expectNames(t, "PROPFIND with Depth 0 of "+namePrefix, fetchProperties(t, cluster, namePrefix, "0"), listDirectoryModel(objects, namePrefix))
	} else {
		self := listDirectoryModel(objects, namePrefix+"/")
		if slices.Contains(objects, namePrefix) {
			self = []string{namePrefix}
		}
		expectNames(t, "PROPFIND with Depth 0 of "+namePrefix, fetchProperties(t, cluster, namePrefix, "0"), self)
	}
	if index := slices.Index(expected, namePrefix+"/"); index >= 0 {
		expected = slices.Replace(expected, index, index+1, listModel(objects, namePrefix+"/", "", true)...)
	}
	expectNames(t, "ls "+namePrefix, runListCommand(t, cluster, "ls", namePrefix), expected)
}

func checkFiles(t *testing.T, cluster *clustertest.HTTPCluster, files []string, directory, after string, limit int) {
	prefix := strings.TrimSuffix(directory, "/")
	expected := listModel(files, directory, after, false)
	description := fmt.Sprintf("(%q, after=%q, limit=%d)", prefix, after, limit)
	actual := collectEntries(t, cluster.Client.ListFiles(t.Context(), prefix, client.StartAfter(after)), func(f client.File) string { return f.Name })
	expectNames(t, "ListFiles"+description, actual, expected)
	expectNames(t, "files "+directory, runListCommand(t, cluster, "files", directory), listModel(files, directory, "", false))

	actual = nil
	for isLastPage := false; !isLastPage; {
		result := fetchPage(t, cluster, "/v1/files", url.Values{"prefix": {prefix}, "after": {after}, "limit": {fmt.Sprint(limit)}})
		actual = append(actual, result.Files...)
		after = result.NextAfter
		isLastPage = result.NextAfter == ""
	}
	expectNames(t, "GET /v1/files"+description, actual, expected)
}

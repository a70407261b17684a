package deployment

import (
	"reflect"
	"strings"
	"testing"
)

const sampleFile = `name = "archive"
spares = 1

[defaults]
disks = ["/srv/disk{1..2}"]

[registry]
hosts = ["a08", "a09", "a10"]

[[host]]
name = "a{08..10}"
address = "192.0.2.{1..3}"
rack = "a"

[[host]]
name = "b"
servers = 1
`

func TestParseFileAcceptsEditedFiles(t *testing.T) {
	expected, err := parseFile("cluster.toml", []byte(sampleFile))
	if err != nil {
		t.Fatal(err)
	}
	expectedHost := host{name: "a09", address: "192.0.2.2", rack: "a", disks: []string{"/srv/disk1", "/srv/disk2"}, serverCount: 1, port: 7100}
	if len(expected.hosts) != 4 || !reflect.DeepEqual(expected.hosts[1], expectedHost) {
		t.Errorf("hosts = %+v, expected 4, of which the second is %+v", expected.hosts, expectedHost)
	}
	actual, err := parseFile("cluster.toml", []byte("\ufeff\r\n"+strings.ReplaceAll(sampleFile, "\n", " \r\n\r\n")))
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("file = %+v, %v; expected %+v", actual, err, expected)
	}
}

func TestParseFileNamesLineAndValue(t *testing.T) {
	const registryHosts = `hosts = ["a08", "a09", "a10"]`
	for _, testCase := range []struct{ old, new, expected string }{
		{`rack = "a"`, `rak = "a"`, `:13: unknown key "host.rak"`},
		{`servers = 1`, "servers = 1\nServers = 2", `:18: keys "Servers" and "servers" differ only in letter case`},
		{"[[host]]\nname = \"b\"", "[[Host]]\nname = \"b\"", `keys "Host" and "host" differ`},
		{`[registry]`, "[Defaults]\ndisks = ['/other']\n[registry]", `:7: keys "Defaults" and "defaults" differ`},
		{`spares = 1`, `server = {reserve = "1GB", Reserve = "2GB"}`, `:2: keys "Reserve" and "reserve" differ`},
		{`spares = 1`, `spares = "one"`, `:2: "spares = \"one\""`},
		{`spares = 1`, `spares = 2`, `:2: spares is 2, expected 0 to 1`},
		{`name = "archive"`, `name = "../x"`, `:1: cluster name is "../x"`},
		{`name = "archive"`, ``, `cluster.toml: cluster name is ""`},
		{`name = "b"`, `name = "A09"`, `:16: host "A09" is listed twice`},
		{`name = "b"`, `name = "b/../c"`, `:16: host name is "b/../c"`},
		{`name = "b"`, `name = "b{3..1}"`, `:16: "b{3..1}" is not a pattern`},
		{`name = "b"`, ``, `:15: host name is ""`},
		{`{1..3}`, `{1..4}`, `:12: address "192.0.2.{1..4}" has 4 values`},
		{`{1..3}`, `{255..257}`, `:12: address is "192.0.2.256"`},
		{`servers = 1`, `address = "b:7100"`, `:17: address is "b:7100"`},
		{`servers = 1`, `address = "0.0.0.0"`, `:17: address is "0.0.0.0"`},
		{`servers = 1`, `address = "192.0.2.1"`, `:15: a08-s0 and b-s0 would both listen on 192.0.2.1:7100`},
		{`servers = 1`, `servers = -1`, `:17: servers is -1`},
		{`servers = 1`, `port = 65535`, `:17: port of b-s0 is 65535`},
		{`servers = 1`, `disks = []`, `:17: host "b" has no disks`},
		{`servers = 1`, `archive-disks = ["hdd"]`, `:17: disk is "hdd"`},
		{`servers = 1`, `archive-disks = ["/srv/disk2/"]`, `:17: disk "/srv/disk2" is in both disks and archive-disks`},
		{`[defaults]`, "[server]\npack-size = \"large\"\n[defaults]", `:5: pack-size: "large" is not a size`},
		{`"/srv/disk{1..2}"`, `"disk"`, `:5: disk is "disk"`},
		{`"/srv/disk{1..2}"`, `"/a", "/a/"`, `:5: disk "/a" is listed twice`},
		{`, "a10"]`, `]`, `:8: [registry] has 2 hosts`},
		{`"a10"]`, `"c"]`, `:8: registry host "c" is in no [[host]] table`},
		{registryHosts, `etcd = ["http://e:2379"]`, `:8: etcd endpoint "http://e:2379" is not encrypted`},
		{registryHosts, `etcd = ["https://e:2379"]`, `:8: etcd endpoint "https://e:2379" needs absolute paths`},
		{`[defaults]`, "[server]\nreserve = \"1,5GB\"\n[defaults]", `:5: reserve: "1,5GB" is not a size`},
	} {
		_, err := parseFile("cluster.toml", []byte(strings.Replace(sampleFile, testCase.old, testCase.new, 1)))
		if err == nil || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("%s: error = %v, expected %s", testCase.new, err, testCase.expected)
		}
	}
}

func FuzzParseFile(f *testing.F) {
	f.Add(sampleFile)
	f.Add("name='a'\nregistry.hosts=['h']\nhost=[{name='h',servers=3,disks=['/d']}]")
	f.Fuzz(func(t *testing.T, content string) {
		file, err := parseFile("cluster.toml", []byte(content))
		if err != nil {
			return
		}
		inventory := &Inventory{ClusterID: file.name}
		for _, host := range file.hosts {
			inventory.Servers = append(inventory.Servers, assignDisks(host, nil)...)
		}
		if err := buildFirstMap(inventory, file.spareCount).Validate(); err != nil {
			t.Errorf("map of a valid file: %v", err)
		}
	})
}

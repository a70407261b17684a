package deployment

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

// DefaultSpareDelay is how long a server is away before a spare replaces it.
const DefaultSpareDelay = 4 * time.Hour

// Result describes one run of Generate.
type Result struct {
	ClusterID string `json:"cluster_id"`
	// FirstMap is nil once the registry was initialized.
	FirstMap *cluster.Map `json:"first_map,omitempty"`
	// CreatedNodes are new. UpdatedNodes have a changed configuration, which
	// takes effect when they restart.
	CreatedNodes []string `json:"created_nodes"`
	UpdatedNodes []string `json:"updated_nodes"`
	Warnings     []string `json:"warnings"`
}

// Generate creates the deployment directory, or brings it up to date with file.
// It never replaces an authority or a credential, never moves a disk to another
// server, and can be repeated after an interruption.
//
// Before it changes the first map, it calls probeInitialization, unless that is nil, with the previous
// one. That reports whether the cluster has a map, which a restored backup may not show, or refuses the change.
func (d Directory) Generate(file *File, probeInitialization func(*cluster.Map) (bool, error)) (*Result, error) {
	previous, err := d.readOrCreateInventory(file)
	if err != nil {
		return nil, err
	}
	firstMap, err := d.ReadFirstMap()
	if err != nil {
		return nil, err
	}
	inventory := &Inventory{Format: inventoryFormat, ClusterID: previous.ClusterID, IsInsecure: file.isInsecure, Registry: file.registry}
	inventory.Servers = listServers(file, slices.Concat(previous.Servers, previous.FormerServers))
	inventory.FormerServers = listFormerServers(file, previous, inventory)
	if firstMap != nil && probeInitialization != nil && !hasSameContent(firstMap, buildFirstMap(inventory, file.spareCount)) {
		isInitialized, err := probeInitialization(firstMap)
		if isInitialized {
			firstMap = nil
			err = d.RemoveFirstMap()
		}
		if err != nil {
			return nil, err
		}
	}
	isInUse := len(previous.Servers) > 0 && firstMap == nil
	if !isInUse {
		// No server has data yet, so a removed one keeps no disk.
		inventory.Servers, inventory.FormerServers = listServers(file, inventory.Servers), nil
	}
	if err := checkChange(previous, inventory, isInUse); err != nil {
		return nil, err
	}
	result := &Result{ClusterID: inventory.ClusterID}
	if !file.isInsecure {
		if err := d.issueCredentials(inventory, len(previous.Servers) == 0); err != nil {
			return nil, err
		}
		if err := d.issueS3Keys(inventory); err != nil {
			return nil, err
		}
	}
	if err := d.writeConfigurations(inventory, file.options, result); err != nil {
		return nil, err
	}
	if !isInUse {
		result.FirstMap = buildFirstMap(inventory, file.spareCount)
		if err := security.WriteSecretFile(d.firstMapFile(), result.FirstMap.Encode()); err != nil {
			return nil, err
		}
	}
	result.Warnings = listWarnings(file, previous, inventory, result.FirstMap)
	if err := d.writeEnvironment(inventory); err != nil {
		return nil, err
	}
	return result, d.writeInventory(inventory)
}

// readOrCreateInventory starts a deployment with an inventory that has only the
// cluster ID, so that an interrupted run continues with the same ID.
func (d Directory) readOrCreateInventory(file *File) (*Inventory, error) {
	inventory, err := d.ReadInventory()
	if err == nil && inventory.ClusterID[:max(strings.LastIndexByte(inventory.ClusterID, '-'), 0)] != file.name {
		return nil, fmt.Errorf("%s belongs to cluster %s, but the cluster file has name %q", d, inventory.ClusterID, file.name)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return inventory, err
	}
	if entries, _ := os.ReadDir(string(d)); len(entries) > 0 {
		return nil, fmt.Errorf("output directory %s contains %q but no inventory.json: expected an empty directory or an earlier output", d, entries[0].Name())
	}
	if err := security.CreateSecretDirectory(string(d)); err != nil {
		return nil, err
	}
	// The random suffix keeps two clusters with the same name from accepting each other's disks.
	inventory = &Inventory{Format: inventoryFormat, ClusterID: file.name + "-" + strings.ToLower(rand.Text()[:8]), IsInsecure: file.isInsecure}
	return inventory, d.writeInventory(inventory)
}

// listServers returns the servers of file. The nodes in previous keep their disks.
func listServers(file *File, previous []Node) (servers []Node) {
	for _, host := range file.hosts {
		servers = append(servers, assignDisks(host, previous)...)
	}
	return servers
}

// listUnusedDisks returns the disks that the host of former lists, and that no server of inventory has.
func listUnusedDisks(file *File, inventory *Inventory, former Node) []string {
	if !slices.ContainsFunc(file.hosts, func(host host) bool { return host.name == former.Host && host.serverCount > 0 }) {
		return nil
	}
	return slices.DeleteFunc(slices.Concat(former.Disks, former.ArchiveDisks), func(disk string) bool {
		return slices.ContainsFunc(inventory.Servers, func(node Node) bool {
			return node.Host == former.Host && slices.Contains(slices.Concat(node.Disks, node.ArchiveDisks), disk)
		})
	})
}

// assignDisks returns the servers of host. A disk that changes its class stays with its server.
func assignDisks(host host, previous []Node) []Node {
	if host.serverCount == 0 {
		return nil
	}
	previousDisks := make([][]string, host.serverCount)
	for index := range previousDisks {
		node := findNode(previous, host.formatServerName(index))
		previousDisks[index] = slices.Concat(node.Disks, node.ArchiveDisks)
	}
	var usedDisks []string
	for _, node := range previous {
		if node.Host == host.name {
			usedDisks = slices.Concat(usedDisks, node.Disks, node.ArchiveDisks)
		}
	}
	logDisks := divideDisks(host.disks, previousDisks, usedDisks)
	archiveDisks := divideDisks(host.archiveDisks, previousDisks, usedDisks)
	servers := make([]Node, host.serverCount)
	for index := range servers {
		servers[index] = Node{
			Name: host.formatServerName(index), Host: host.name, Rack: host.rack, Address: host.address, Port: host.port + portsPerNode*index,
			S3Port: host.selectS3Port(index),
			Disks:  logDisks[index], ArchiveDisks: archiveDisks[index],
		}
	}
	return servers
}

// listFormerServers returns the servers of previous that next lacks, with the disks that their host
// still lists. They keep all disks while their host is not in file.
func listFormerServers(file *File, previous, next *Inventory) (formerServers []Node) {
	for _, node := range slices.Concat(previous.Servers, previous.FormerServers) {
		if findNode(next.Servers, node.Name).Name != "" {
			continue
		}
		if index := slices.IndexFunc(file.hosts, func(host host) bool { return host.name == node.Host }); index >= 0 {
			listedDisks := slices.Concat(file.hosts[index].disks, file.hosts[index].archiveDisks)
			isUnlisted := func(disk string) bool { return !slices.Contains(listedDisks, disk) }
			node.Disks = slices.DeleteFunc(slices.Clone(node.Disks), isUnlisted)
			node.ArchiveDisks = slices.DeleteFunc(slices.Clone(node.ArchiveDisks), isUnlisted)
		}
		if len(node.Disks)+len(node.ArchiveDisks) > 0 {
			formerServers = append(formerServers, node)
		}
	}
	return formerServers
}

// divideDisks returns each server's part of disks. A server keeps those in its element of previous,
// a disk that is not in usedDisks goes to the server with the fewest, and a server that is left without one shares
// the least used disk.
func divideDisks(disks []string, previous [][]string, usedDisks []string) [][]string {
	assigned := make([][]string, len(previous))
	userCounts := map[string]int{}
	addDisk := func(serverIndex int, disk string) {
		assigned[serverIndex] = append(assigned[serverIndex], disk)
		userCounts[disk]++
	}
	for index := range previous {
		for _, disk := range previous[index] {
			if slices.Contains(disks, disk) {
				addDisk(index, disk)
			}
		}
	}
	for _, disk := range disks {
		if !slices.Contains(usedDisks, disk) {
			fewest := slices.MinFunc(assigned, func(a, b []string) int { return cmp.Compare(len(a), len(b)) })
			addDisk(slices.IndexFunc(assigned, func(part []string) bool { return len(part) == len(fewest) }), disk)
		}
	}
	for index := range assigned {
		if len(assigned[index]) == 0 && len(disks) > 0 {
			addDisk(index, slices.MinFunc(disks, func(a, b string) int { return cmp.Compare(userCounts[a], userCounts[b]) }))
		}
	}
	return assigned
}

// findNode returns the node called name, or the zero Node.
func findNode(nodes []Node, name string) Node {
	if index := slices.IndexFunc(nodes, func(node Node) bool { return node.Name == name }); index >= 0 {
		return nodes[index]
	}
	return Node{}
}

// checkChange refuses edits of the cluster file that the deployment cannot follow.
func checkChange(previous, next *Inventory, isInUse bool) error {
	if previous.IsInsecure != next.IsInsecure {
		return fmt.Errorf("insecure is %t, but cluster %s was created with insecure = %t", next.IsInsecure, next.ClusterID, previous.IsInsecure)
	}
	for _, server := range next.Servers {
		old := findNode(previous.Servers, server.Name)
		if isInUse && old.Name != "" && old.FormatAddress() != server.FormatAddress() {
			return fmt.Errorf("server %s would move from %s to %s, but a server's address is fixed: give its host a new name and run `chainstore admin replace`",
				server.Name, old.FormatAddress(), server.FormatAddress())
		}
	}
	return nil
}

func buildFirstMap(inventory *Inventory, spareCount int) *cluster.Map {
	var servers []cluster.Server
	for _, node := range inventory.Servers {
		servers = append(servers, node.ToServer())
	}
	chains, spares := PlaceChains(servers, spareCount)
	firstMap := cluster.NewMap(inventory.ClusterID, chains)
	firstMap.Spares = spares
	firstMap.MinimumFormat = cluster.LatestFormat
	firstMap.SpareDelaySeconds = uint64(DefaultSpareDelay / time.Second)
	return firstMap
}

// hasSameContent ignores the format of stored, which an earlier release may have written.
func hasSameContent(stored, built *cluster.Map) bool {
	restated := *stored
	restated.MinimumFormat = built.MinimumFormat
	return slices.Equal(restated.Encode(), built.Encode())
}

func listWarnings(file *File, previous, inventory *Inventory, firstMap *cluster.Map) []string {
	var warnings []string
	addWarning := func(format string, arguments ...any) { warnings = append(warnings, fmt.Sprintf(format, arguments...)) }
	if file.isInsecure {
		addWarning("insecure = true: everyone who can connect has full access, and nothing is encrypted")
	}
	if len(file.registry.Nodes) == 1 {
		addWarning("the registry has 1 node: no chain can fail over while it is down")
	}
	for _, old := range previous.Servers {
		if findNode(inventory.Servers, old.Name).Name == "" {
			addWarning("server %s is no longer in the cluster file; its files and its entry in the cluster map are unchanged", old.Name)
		}
	}
	for _, former := range inventory.FormerServers {
		if disks := listUnusedDisks(file, inventory, former); len(disks) > 0 {
			addWarning("disks %q of host %s stay unused, because they may hold data of the removed server %s: to reuse them, run `chainstore init` once without them",
				disks, former.Host, former.Name)
		}
	}
	if len(previous.Servers) > 0 && firstMap == nil && !slices.Equal(previous.Registry.Endpoints, file.registry.Endpoints) {
		addWarning("the registry changed from %q to %q: see \"Move the registry\" in docs/runbook.md", previous.Registry.Endpoints, file.registry.Endpoints)
	}
	if firstMap == nil {
		return warnings
	}
	if len(firstMap.Spares) > file.spareCount {
		addWarning("the number of spares is %d instead of %d, because the extra servers do not complete a chain on separate hosts", len(firstMap.Spares), file.spareCount)
	}
	var domains []string
	chainCounts := map[string]int{}
	for _, chain := range firstMap.Chains {
		if domain := DescribeSharedDomain(chain.Servers); domain != "" {
			chainCounts[domain]++
			if chainCounts[domain] == 1 {
				domains = append(domains, domain)
			}
		}
	}
	for _, domain := range domains {
		addWarning("%s holds more than one copy of %d of the %d chains", domain, chainCounts[domain], len(firstMap.Chains))
	}
	return warnings
}

// maxEndpointCount bounds CHAINSTORE_ENDPOINTS. One live server is enough to find the rest,
// but every new client downloads the cluster map from one of them.
const maxEndpointCount = 100

func (d Directory) writeEnvironment(inventory *Inventory) error {
	absolutePath, err := filepath.Abs(string(d))
	if err != nil {
		return err
	}
	var endpoints []string
	endpointCount := min(len(inventory.Servers), maxEndpointCount)
	for index := range endpointCount {
		endpoints = append(endpoints, inventory.Servers[index*len(inventory.Servers)/endpointCount].FormatAddress())
	}
	var script strings.Builder
	exportVariable := func(name, value string) {
		fmt.Fprintf(&script, "export CHAINSTORE_%s='%s'\n", name, strings.ReplaceAll(value, "'", `'\''`))
	}
	exportVariable("DEPLOYMENT", absolutePath)
	exportVariable("CLUSTER_ID", inventory.ClusterID)
	exportVariable("ENDPOINTS", strings.Join(endpoints, ","))
	if !inventory.IsInsecure {
		exportVariable("CA_FILE", filepath.Join(Directory(absolutePath).OperatorDirectory(), security.CAFileName))
		exportVariable("TOKEN_FILE", Directory(absolutePath).AdminTokenFile())
	}
	return security.WriteSecretFile(d.EnvironmentFile(), []byte(script.String()))
}

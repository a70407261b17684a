package localcluster

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

const (
	layoutFileName = "layout.json"
	// portsPerNode are a server's protocol and HTTP ports, or a registry node's client and peer ports.
	portsPerNode = 2
	maxPort      = 65535
)

// layout holds the settings that are fixed when a cluster is created.
type layout struct {
	ClusterID     string `json:"cluster_id"`
	Chains        int    `json:"chains"`
	Disks         int    `json:"disks"`
	ArchiveDisks  int    `json:"archive_disks,omitempty"`
	Spares        int    `json:"spares"`
	RegistryNodes int    `json:"registry_nodes"`
	BasePort      int    `json:"base_port"`
	Secure        bool   `json:"secure"`
	S3            bool   `json:"s3,omitempty"`
	// IsInitialized is set before the first server starts. From then on an empty
	// registry must be rebuilt, not initialized.
	IsInitialized bool `json:"is_initialized"`
}

// Exists reports whether directory holds a cluster.
func Exists(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, layoutFileName))
	return err == nil
}

// loadLayout returns the layout stored in config.Directory, which config must
// not contradict, or else a new one.
func loadLayout(config Config) (layout, error) {
	path := filepath.Join(config.Directory, layoutFileName)
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		created := layout{
			ClusterID: "dev-" + strings.ToLower(rand.Text()[:8]), Chains: cmp.Or(config.Chains, 2), Disks: cmp.Or(config.Disks, 1),
			ArchiveDisks: config.ArchiveDisks, Spares: config.Spares, RegistryNodes: cmp.Or(config.RegistryNodes, 3), BasePort: config.BasePort, Secure: config.Secure, S3: config.S3,
		}
		return created, created.validate()
	}
	var stored layout
	if err == nil {
		err = json.Unmarshal(encoded, &stored)
	}
	if err == nil {
		err = stored.validate()
	}
	if err != nil {
		return layout{}, fmt.Errorf("read %s: %w", path, err)
	}
	stored.ArchiveDisks = max(stored.ArchiveDisks, config.ArchiveDisks)
	stored.S3 = stored.S3 || config.S3
	for _, setting := range []struct {
		flag              string
		requested, stored int
	}{
		{"--chains", config.Chains, stored.Chains},
		{"--disks", config.Disks, stored.Disks},
		{"--archive-disks", config.ArchiveDisks, stored.ArchiveDisks},
		{"--spares", config.Spares, stored.Spares},
		{"--base-port", config.BasePort, stored.BasePort},
		{"the registry node count", config.RegistryNodes, stored.RegistryNodes},
	} {
		if setting.requested != 0 && setting.requested != setting.stored {
			return layout{}, fmt.Errorf("%s is %d, but the cluster in %s was created with %d; omit it or use another --dir",
				setting.flag, setting.requested, config.Directory, setting.stored)
		}
	}
	if config.Secure && !stored.Secure {
		return layout{}, fmt.Errorf("the cluster in %s was created without --secure; omit it or use another --dir", config.Directory)
	}
	return stored, stored.validate()
}

func (l layout) validate() error {
	const maxCount = 5000
	switch {
	case l.Chains < 1 || l.Chains > maxCount:
		return fmt.Errorf("--chains is %d, expected 1 to %d", l.Chains, maxCount)
	case l.Disks < 1 || l.Disks > maxCount:
		return fmt.Errorf("--disks is %d, expected 1 to %d", l.Disks, maxCount)
	case l.ArchiveDisks < 0 || l.ArchiveDisks > maxCount:
		return fmt.Errorf("--archive-disks is %d, expected 0 to %d", l.ArchiveDisks, maxCount)
	case l.Spares < 0 || l.Spares > maxCount:
		return fmt.Errorf("--spares is %d, expected 0 to %d", l.Spares, maxCount)
	case l.RegistryNodes != 1 && l.RegistryNodes != 3 && l.RegistryNodes != 5:
		return fmt.Errorf("the registry node count is %d, expected 1, 3 or 5", l.RegistryNodes)
	case l.BasePort < 0 || l.BasePort > maxPort+1-l.countPorts():
		return fmt.Errorf("--base-port is %d, expected 1 to %d for %d ports", l.BasePort, maxPort+1-l.countPorts(), l.countPorts())
	}
	return nil
}

func (l layout) countServers() int { return l.Chains*cluster.ReplicaCount + l.Spares }

func (l layout) countNodePorts() int { return portsPerNode * (l.countServers() + l.RegistryNodes) }

func (l layout) countPorts() int {
	if l.S3 {
		return l.countNodePorts() + l.countServers()
	}
	return l.countNodePorts()
}

// writeJSONFile replaces path atomically and durably.
func writeJSONFile(path string, value any) error {
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return filesystem.WriteFileAtomically(filesystem.OS{}, path, append(encoded, '\n'))
}

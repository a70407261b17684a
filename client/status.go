package client

import (
	"cmp"
	"fmt"
	"net"
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// ServerStatus is one server's view of itself.
type ServerStatus = protocol.ServerStatus

// RegistryNode is the state of one registry node.
type RegistryNode = protocol.RegistryNode

// Status is the health of a cluster, according to the servers that responded.
type Status struct {
	ClusterID  string        `json:"cluster_id"`
	MapVersion uint64        `json:"map_version"`
	Chains     []ChainStatus `json:"chains"`
	// Registry is empty if no server reported on it in time.
	Registry []RegistryNode `json:"registry"`
	// Servers holds the reports of the servers that responded, spares included.
	Servers []ServerStatus `json:"servers"`
	Spares  []MapServer    `json:"spares,omitempty"`
	// Unreachable names the other servers of the cluster map that are not lost.
	Unreachable []string `json:"unreachable,omitempty"`
	// CertificateErrors says, by name, why the certificate of an unreachable server was refused.
	CertificateErrors map[string]string `json:"certificate_errors,omitempty"`
	// SimultaneousPeaks holds the cluster's highest write rate in bytes per second, by day since the Unix epoch.
	// It has only days on which the sum of the chains' peaks would need more chains.
	SimultaneousPeaks map[int64]uint64 `json:"simultaneous_peaks,omitempty"`
}

// MapServer is a server as the cluster map lists it.
type MapServer struct {
	Name string `json:"name"`
	// Host is the host's name, or else the host in the server's address.
	Host string `json:"host"`
	// State is "active", "drained" or "retiring".
	State string `json:"state"`
}

func describeMapServers(servers []cluster.Server) (described []MapServer) {
	for _, server := range servers {
		addressHost, _, _ := net.SplitHostPort(server.Address)
		described = append(described, MapServer{server.Name, cmp.Or(server.Host, addressHost), string(server.State)})
	}
	return described
}

// ChainStatus describes the latest known epoch of a chain.
type ChainStatus struct {
	ID int `json:"id"`
	// Epoch is zero if no epoch is known.
	Epoch uint64 `json:"epoch"`
	// Writable is true if the epoch has at least 2 members, all of which responded
	// and serve it, and none of which is full.
	Writable bool `json:"writable"`
	// Members are in chain order.
	Members []MemberStatus `json:"members"`
	// Reason says why the epoch was made.
	Reason string `json:"reason,omitempty"`
	// Full is true if a member has no space for blobs.
	Full bool `json:"full"`
	// Weight is the operator's factor for the chain's share of new data. At 0 it takes none.
	Weight float64 `json:"weight"`
	// UsedPercent is the part of its capacity that the chain's data takes, within a few points.
	UsedPercent int `json:"used_percent"`
	// SlotCount is how many of the 65,536 slots of object names and idempotency keys the chain owns.
	SlotCount uint64 `json:"slot_count"`
	// IsEarlierOwner is true if the chain has handed slots over. Their new names and keys need one of its servers.
	IsEarlierOwner bool `json:"earlier_owner,omitempty"`
	// HandoverObstacle is why the chain keeps slots that it should hand over.
	HandoverObstacle string `json:"handover_obstacle,omitempty"`
	// StoredBytes is the visible length of the chain's logs.
	StoredBytes uint64 `json:"stored_bytes"`
	// IsStoredUnknown is true if no member of the epoch responded. StoredBytes is then zero.
	IsStoredUnknown bool `json:"stored_unknown,omitempty"`
	// MapServers are the chain's servers that are not lost.
	MapServers []MapServer `json:"map_servers"`
	// Absent names the chain's servers that are neither members nor lost.
	Absent           []string          `json:"absent,omitempty"`
	ProvisionalSeals []ProvisionalSeal `json:"provisional_seals,omitempty"`
	// RepairSeconds estimates the time until repair ends. It is nil if no member is copying.
	RepairSeconds *float64 `json:"repair_seconds,omitempty"`
	// HasUnidentifiedLoss is true if a server applies a waiver for records that were lost together with their names.
	HasUnidentifiedLoss bool `json:"has_unidentified_loss,omitempty"`
	// Alarms are conditions that need an operator. Each starts with the name of the server that reports it.
	Alarms []string `json:"alarms,omitempty"`
}

// MemberStatus describes one member of an epoch.
type MemberStatus struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// Role is "head", "middle", "tail", "repairing" or "only".
	Role string `json:"role"`
	// Reachable is true if the server responded.
	Reachable bool `json:"reachable"`
	// MissingBytes counts what the member lacks of the chain's logs. It is nil while unknown.
	MissingBytes *uint64 `json:"missing_bytes"`
	// UnarchivedBytes are committed and not in a pack yet. It is nil unless the member responded and has archive disks.
	UnarchivedBytes *uint64 `json:"unarchived_bytes,omitempty"`
}

// ProvisionalSeal is an earlier epoch whose log may be longer than is known, so that
// absence in it cannot be proven.
type ProvisionalSeal struct {
	Epoch  uint64 `json:"epoch"`
	Length uint64 `json:"length"`
	// PendingMembers names the servers that must report before the seal is final.
	PendingMembers []string `json:"unheard"`
	// Commands make the seal final without them, if their data is permanently lost.
	Commands []string `json:"commands"`
	// IsLost is true if every member was declared lost, or lost a log disk, before it reported. The appends after Length are then lost.
	IsLost bool `json:"lost,omitempty"`
	// MayBeMirrored is true if the chain has a mirror, from which the log was not restored yet.
	MayBeMirrored bool `json:"may_be_mirrored,omitempty"`
	// HasWitness is true if the chain's only member has run since that epoch. Any second server then makes the seal final.
	HasWitness bool `json:"has_witness,omitempty"`
}

// summarizeChain derives the status of chain from its latest projection, which may be
// nil, and from the reports of the servers that responded, by name.
func summarizeChain(chain *cluster.Chain, projection *cluster.Projection, reports map[string]*ServerStatus) ChainStatus {
	status := ChainStatus{ID: int(chain.ID), Members: []MemberStatus{}, IsStoredUnknown: true, MapServers: describeMapServers(chain.UsableServers()), Weight: chain.NominalWeight(), UsedPercent: chain.UsedPercent}
	var received []*ServerStatus
	for _, server := range chain.UsableServers() {
		if projection.FindMember(server.Name) < 0 {
			status.Absent = append(status.Absent, server.Name)
		}
		if report := reports[server.Name]; report != nil {
			received = append(received, report)
			for _, alarm := range report.Alarms {
				status.Alarms = append(status.Alarms, server.Name+": "+alarm)
			}
		}
	}
	status.HasUnidentifiedLoss = len(chain.WaivedEpochs) > 0 || slices.ContainsFunc(received, func(report *ServerStatus) bool {
		return slices.ContainsFunc(report.UnidentifiedLosses, func(loss protocol.LossStatus) bool { return loss.IsWaived })
	})
	if projection == nil {
		return status
	}
	status.Epoch = projection.Epoch
	status.Reason = projection.Reason
	status.Writable = projection.IsWritable()
	for index, member := range projection.Members {
		status.addMember(projection, index, reports[member.Name])
	}
	for _, seal := range projection.Seals {
		if !seal.IsFinal() {
			status.ProvisionalSeals = append(status.ProvisionalSeals, describeSeal(chain, projection, seal, reports))
		}
	}
	return status
}

// describeSeal describes a provisional seal of projection.
func describeSeal(chain *cluster.Chain, projection *cluster.Projection, seal cluster.Seal, reports map[string]*ServerStatus) ProvisionalSeal {
	described := ProvisionalSeal{Epoch: seal.Epoch, Length: seal.Length, PendingMembers: slices.Clone(seal.PendingMembers)}
	described.IsLost = slices.ContainsFunc(chain.Servers, func(server cluster.Server) bool {
		report := reports[server.Name]
		return report != nil && report.Projection.ID() == projection.ID() && slices.Contains(report.LostEpochs, seal.Epoch)
	})
	survivor := reports[projection.Head().Name]
	described.MayBeMirrored = survivor != nil && survivor.Mirror != nil && chain.Gap.FindLog(seal.Epoch) == nil
	described.HasWitness = !projection.IsWritable() && survivor != nil && slices.Contains(survivor.WitnessedEpochs, seal.Epoch)
	switch {
	case described.HasWitness:
		described.Commands = []string{}
	case described.IsLost:
		described.Commands = []string{fmt.Sprintf("chainstore admin declare-lost range %d --waive-proof", chain.ID)}
	default:
		described.Commands = listLossCommands(chain, seal.PendingMembers, reports)
	}
	// A lost or emptied member stays in the seal until another one reports, but starting it does not help.
	isIgnored := func(name string) bool {
		return chain.IsLost(name) || !described.IsLost && slices.Contains(seal.EmptiedMembers, name)
	}
	if awaited := slices.DeleteFunc(slices.Clone(seal.PendingMembers), isIgnored); len(awaited) > 0 {
		described.PendingMembers = awaited
	}
	return described
}

// addSlots completes chains, which are those of m.
func addSlots(chains []ChainStatus, m *cluster.Map) {
	for id, owned := range m.ListOwnedSlots() {
		chains[id].SlotCount = owned.Length()
	}
	for _, handover := range m.Handovers {
		chains[handover.Chain].IsEarlierOwner = true
	}
}

// addMember adds projection.Members[index]. report is nil if it did not respond.
func (s *ChainStatus) addMember(projection *cluster.Projection, index int, report *ServerStatus) {
	member := projection.Members[index]
	added := MemberStatus{Name: member.Name, Address: member.Address, Role: projection.Role(index), Reachable: report != nil}
	isCurrent := report != nil && report.CopyReport().IsFromMember(projection)
	s.Writable = s.Writable && isCurrent && report.IsServing && !report.IsFull
	if isCurrent {
		added.MissingBytes = report.CopyReport().MissingBytes
		added.UnarchivedBytes = report.UnarchivedBytes
		s.Full = s.Full || report.IsFull
		s.HandoverObstacle = cmp.Or(s.HandoverObstacle, report.HandoverObstacle)
		s.IsStoredUnknown = false
		s.StoredBytes = max(s.StoredBytes, report.StoredBytes)
	}
	if missing := added.MissingBytes; missing != nil && *missing > 0 && report.RepairBytesPerSecond > 0 {
		if seconds := float64(*missing) / report.RepairBytesPerSecond; s.RepairSeconds == nil || seconds > *s.RepairSeconds {
			s.RepairSeconds = &seconds
		}
	}
	s.Members = append(s.Members, added)
}

// listLossCommands returns the declarations that stand in for the pending servers.
// One that responds with all of its disks is about to be heard and needs none. A
// declaration that chain already has is not repeated while it takes effect.
func listLossCommands(chain *cluster.Chain, pending []string, reports map[string]*ServerStatus) []string {
	commands := []string{}
	for _, name := range pending {
		report := reports[name]
		server := cmp.Or(chain.FindServer(name), &cluster.Server{})
		if server.State == cluster.ServerLost {
			continue
		}
		if report == nil {
			commands = append(commands, fmt.Sprintf("chainstore admin declare-lost server %s --accept-data-loss", name))
			continue
		}
		for _, disk := range report.Disks {
			// A directory without an identity has no ID to declare.
			if disk.ID != "" && (disk.State == protocol.DiskMissing || disk.State == protocol.DiskFailed) && !slices.Contains(server.LostDisks, disk.ID) {
				commands = append(commands, fmt.Sprintf("chainstore admin declare-lost disk %s %s --accept-data-loss", name, disk.ID))
			}
		}
	}
	return commands
}

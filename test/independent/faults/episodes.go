package faults

import (
	"context"
	"fmt"
	"slices"
)

// episode is one kind of fault. A new kind needs only an entry in episodes.
type episode struct {
	name string
	// inject causes the fault, and returns when every node is running again.
	inject func(*injector, context.Context) error
	// damagesFiles is true if damage may stay on a disk until it is verified.
	damagesFiles bool
	// needsArchive is true if the servers must have archive disks.
	needsArchive bool
	// needsTwoChains is true if the episode moves slots.
	needsTwoChains bool
	// isLoadOnly is true if the episode must cause no epoch change and no failed append.
	isLoadOnly bool
}

var episodes = []episode{
	{name: "kill-server", inject: (*injector).killServer},
	{name: "kill-two-servers", inject: (*injector).killTwoServers},
	{name: "kill-chain", inject: (*injector).killChain},
	{name: "kill-cluster", inject: (*injector).killCluster},
	{name: "pause-heads", inject: (*injector).pauseHeads},
	{name: "pause-until-removed", inject: (*injector).pauseUntilRemoved},
	{name: "kill-registry", inject: (*injector).killRegistry},
	{name: "pause-registry-node", inject: (*injector).pauseRegistryNode},
	{name: "empty-registry-disk", inject: (*injector).emptyRegistryDisk},
	{name: "empty-disk", inject: (*injector).emptyServerDisk},
	{name: "old-disk", inject: (*injector).restoreOldDisk},
	{name: "flip-bits", inject: (*injector).flipSegmentBits, damagesFiles: true},
	{name: "crash-after-receipt", inject: (*injector).crashAfterReceipt, damagesFiles: true},
	{name: "kill-archiving-server", inject: (*injector).killArchivingServer, needsArchive: true},
	{name: "kill-archiving-chain", inject: (*injector).killArchivingChain, needsArchive: true},
	{name: "lose-archive-disk", inject: (*injector).loseArchiveDisk, needsArchive: true},
	{name: "lose-log-disks", inject: (*injector).loseLogDisks, needsArchive: true},
	{name: "flip-pack-bits", inject: (*injector).flipPackBits, needsArchive: true, damagesFiles: true},
	{name: "handover", inject: (*injector).handSlotsOver, needsTwoChains: true},
	{name: "kill-head-in-handover", inject: (*injector).killHeadInHandover, needsTwoChains: true},
	{name: "pause-in-handover", inject: (*injector).pauseChainInHandover, needsTwoChains: true},
	{name: "kill-cluster-in-handover", inject: (*injector).killClusterInHandover, needsTwoChains: true},
	{name: "overload", inject: (*injector).sendOverload},
	{name: "pause-all", inject: (*injector).pauseAllUnderOverload},
	{name: "scans", inject: (*injector).scanAndVerify, isLoadOnly: true},
	{name: "slow-links", inject: (*injector).sendOverSlowLinks, isLoadOnly: true},
}

// ListEpisodeNames returns the valid values of Options.EpisodeNames.
func ListEpisodeNames() []string {
	var names []string
	for _, candidate := range episodes {
		names = append(names, candidate.name)
	}
	return names
}

// selectEpisodes returns the named episodes, or without names all that the cluster supports.
func selectEpisodes(names []string, hasArchive bool, chainCount int) ([]episode, error) {
	isUnsupported := func(candidate episode) bool {
		return candidate.needsArchive && !hasArchive || candidate.needsTwoChains && chainCount < 2
	}
	if len(names) == 0 {
		return slices.DeleteFunc(slices.Clone(episodes), isUnsupported), nil
	}
	var selected []episode
	for _, name := range names {
		index := slices.Index(ListEpisodeNames(), name)
		if index < 0 {
			return nil, fmt.Errorf("episode=%q is not one of %v", name, ListEpisodeNames())
		}
		if isUnsupported(episodes[index]) {
			return nil, fmt.Errorf("episode=%q does not support has_archive=%t and chain_count=%d", name, hasArchive, chainCount)
		}
		selected = append(selected, episodes[index])
	}
	return selected, nil
}

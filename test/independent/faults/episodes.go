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
	// hidesRecords is true if all but one server of a chain, or all, lose their process.
	hidesRecords bool
	// damagesFiles is true if damage may stay on a disk until it is verified.
	damagesFiles bool
}

var episodes = []episode{
	{name: "kill-server", inject: (*injector).killServer},
	{name: "kill-two-servers", inject: (*injector).killTwoServers, hidesRecords: true},
	{name: "kill-chain", inject: (*injector).killChain, hidesRecords: true},
	{name: "kill-cluster", inject: (*injector).killCluster, hidesRecords: true},
	{name: "pause-heads", inject: (*injector).pauseHeads},
	{name: "pause-until-removed", inject: (*injector).pauseUntilRemoved},
	{name: "kill-registry", inject: (*injector).killRegistry},
	{name: "pause-registry-node", inject: (*injector).pauseRegistryNode},
	{name: "empty-registry-disk", inject: (*injector).emptyRegistryDisk},
	{name: "empty-disk", inject: (*injector).emptyServerDisk},
	{name: "old-disk", inject: (*injector).restoreOldDisk},
	{name: "flip-bits", inject: (*injector).flipSegmentBits, damagesFiles: true},
	{name: "crash-after-receipt", inject: (*injector).crashAfterReceipt, hidesRecords: true, damagesFiles: true},
}

// ListEpisodeNames returns the valid values of Options.EpisodeNames.
func ListEpisodeNames() []string {
	var names []string
	for _, candidate := range episodes {
		names = append(names, candidate.name)
	}
	return names
}

func selectEpisodes(names []string) ([]episode, error) {
	if len(names) == 0 {
		return episodes, nil
	}
	var selected []episode
	for _, name := range names {
		index := slices.Index(ListEpisodeNames(), name)
		if index < 0 {
			return nil, fmt.Errorf("episode=%q is not one of %v", name, ListEpisodeNames())
		}
		selected = append(selected, episodes[index])
	}
	return selected, nil
}

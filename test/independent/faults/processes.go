package faults

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"
)

const (
	maxDowntime = 3 * time.Second
	// A server stays a member during shortPause, and is removed during longPause.
	shortPause = 2 * time.Second
	longPause  = 8 * time.Second
)

func (i *injector) killServer(ctx context.Context) error {
	return i.restartNodes(ctx, i.drawServers(1), nil)
}

func (i *injector) killTwoServers(ctx context.Context) error {
	return i.restartNodes(ctx, i.drawServers(2), nil)
}

func (i *injector) killChain(ctx context.Context) error {
	return i.restartNodes(ctx, i.drawServers(3), nil)
}

func (i *injector) killCluster(ctx context.Context) error {
	return i.restartNodes(ctx, i.cluster.nodes, nil)
}

// killRegistry also kills a server, whose chain cannot change its epoch until the registry returns.
func (i *injector) killRegistry(ctx context.Context) error {
	return i.restartNodes(ctx, append(i.cluster.listNodes("registry"), i.drawServers(1)...), nil)
}

// pauseHeads pauses the head of each chain in turn, so that appends move and leave late copies.
func (i *injector) pauseHeads(ctx context.Context) error {
	for chain := range i.chains {
		if err := pauseNodes(ctx, i.listMembers(chain)[:1], shortPause); err != nil {
			return err
		}
	}
	return nil
}

// pauseUntilRemoved pauses one server of every chain, which resumes in a superseded epoch.
func (i *injector) pauseUntilRemoved(ctx context.Context) error {
	var servers []*node
	for chain := range i.chains {
		servers = append(servers, i.drawNodes(i.listMembers(chain), 1)...)
	}
	return pauseNodes(ctx, servers, longPause)
}

// pauseRegistryNode restarts a server while a registry node accepts connections and never answers.
func (i *injector) pauseRegistryNode(ctx context.Context) error {
	paused := i.drawNodes(i.cluster.listNodes("registry"), 1)
	if err := signalNodes(paused, syscall.SIGSTOP); err != nil {
		return err
	}
	err := i.killServer(ctx)
	sleep(ctx, shortPause)
	return errors.Join(err, signalNodes(paused, syscall.SIGCONT))
}

func pauseNodes(ctx context.Context, nodes []*node, duration time.Duration) error {
	err := signalNodes(nodes, syscall.SIGSTOP)
	sleep(ctx, duration)
	return errors.Join(err, signalNodes(nodes, syscall.SIGCONT))
}

// restartNodes kills nodes, calls damage for each unless it is nil, and starts them after a random downtime.
func (i *injector) restartNodes(ctx context.Context, nodes []*node, damage func(*node) error) error {
	if err := killNodes(nodes); err != nil {
		return err
	}
	if damage != nil {
		for _, target := range nodes {
			if err := damage(target); err != nil {
				return err
			}
		}
	}
	sleep(ctx, time.Duration(i.random.Int64N(int64(maxDowntime))))
	return i.cluster.startNodes(nodes)
}

// listMembers returns the servers of chain, head first.
func (i *injector) listMembers(chain int) []*node {
	var members []*node
	for _, member := range i.chains[chain].Members {
		index := slices.IndexFunc(i.cluster.nodes, func(candidate *node) bool { return candidate.Name == member.Name })
		members = append(members, i.cluster.nodes[index])
	}
	return members
}

// drawServers returns count members of one random chain.
func (i *injector) drawServers(count int) []*node {
	return i.drawNodes(i.listMembers(i.random.IntN(len(i.chains))), count)
}

func (i *injector) drawNodes(candidates []*node, count int) []*node {
	var drawn []*node
	for _, index := range i.random.Perm(len(candidates))[:count] {
		drawn = append(drawn, candidates[index])
	}
	return drawn
}

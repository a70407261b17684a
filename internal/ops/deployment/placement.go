package deployment

import (
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// PlaceChains divides servers into as many chains as leave at least spareCount
// spares. With three or more hosts, the servers of a chain never share a host,
// and those that cannot be placed that way become spares. They share a rack only
// if that rack has more servers than there are chains. On each host the numbers
// of heads, middles and tails differ by at most one.
func PlaceChains(servers []cluster.Server, spareCount int) (chains [][]cluster.Server, spares []cluster.Server) {
	pool := newServerPool(servers)
	chainCount := (len(servers) - spareCount) / cluster.ReplicaCount
	for len(pool.hostCounts) >= cluster.ReplicaCount && !pool.hasDistinctHosts(chainCount) {
		chainCount--
	}
	for len(pool.servers) > chainCount*cluster.ReplicaCount {
		spares = append(spares, pool.popBestServer(func(server cluster.Server) score {
			hostCount := pool.hostCounts[server.Host]
			return score{max(hostCount-chainCount, 0), pool.rackCounts[server.Rack], hostCount}
		}))
	}
	for remainingCount := chainCount; remainingCount > 0; remainingCount-- {
		var chain []cluster.Server
		for range cluster.ReplicaCount {
			chain = append(chain, pool.popBestServer(func(server cluster.Server) score {
				sameHostCount, sameRackCount := countNeighbors(chain, server)
				hostCount := pool.hostCounts[server.Host]
				// A host with a server for every remaining chain must be in this one.
				return score{-sameHostCount, min(hostCount/remainingCount, 1), -sameRackCount, pool.rackCounts[server.Rack], hostCount}
			}))
		}
		chains = append(chains, chain)
	}
	balanceRoles(chains)
	return chains, spares
}

// score ranks a server. Higher is better, and earlier elements take precedence.
type score [5]int

// serverPool holds the servers that are not placed yet.
type serverPool struct {
	servers                []cluster.Server
	hostCounts, rackCounts map[string]int
}

func newServerPool(servers []cluster.Server) *serverPool {
	pool := &serverPool{slices.Clone(servers), map[string]int{}, map[string]int{}}
	for _, server := range servers {
		pool.hostCounts[server.Host]++
		pool.rackCounts[server.Rack]++
	}
	return pool
}

func (p *serverPool) hasDistinctHosts(chainCount int) bool {
	usableCount := 0
	for _, count := range p.hostCounts {
		usableCount += min(count, chainCount)
	}
	return usableCount >= chainCount*cluster.ReplicaCount
}

// popBestServer removes and returns the first server with the highest score.
func (p *serverPool) popBestServer(computeScore func(cluster.Server) score) cluster.Server {
	bestIndex := 0
	bestScore := computeScore(p.servers[0])
	for index, server := range p.servers {
		if candidate := computeScore(server); slices.Compare(candidate[:], bestScore[:]) > 0 {
			bestIndex = index
			bestScore = candidate
		}
	}
	best := p.servers[bestIndex]
	p.servers = slices.Delete(p.servers, bestIndex, bestIndex+1)
	p.hostCounts[best.Host]--
	p.rackCounts[best.Rack]--
	return best
}

func countNeighbors(chain []cluster.Server, server cluster.Server) (sameHostCount, sameRackCount int) {
	for _, other := range chain {
		if server.Host != "" && other.Host == server.Host {
			sameHostCount++
		}
		if server.Rack != "" && other.Rack == server.Rack {
			sameRackCount++
		}
	}
	return sameHostCount, sameRackCount
}

// DescribeSharedDomain names a host or rack that holds several of a chain's
// servers. It returns "" if there is none.
func DescribeSharedDomain(chain []cluster.Server) string {
	description := ""
	for index, server := range chain {
		switch sameHostCount, sameRackCount := countNeighbors(chain[:index], server); {
		case sameHostCount > 0:
			return fmt.Sprintf("host %q", server.Host)
		case sameRackCount > 0:
			description = fmt.Sprintf("rack %q", server.Rack)
		}
	}
	return description
}

// balanceRoles reorders each chain until no host has two more servers in one
// position than in another. This is an equitable edge coloring of the bipartite
// graph of chains and hosts, found by exchanging two positions along a trail.
// Each trail lowers the sum of the squared counts, so the loop ends.
func balanceRoles(chains [][]cluster.Server) {
	type hostPosition struct {
		host     string
		position int
	}
	counts := map[hostPosition]int{}
	for _, chain := range chains {
		for position, server := range chain {
			counts[hostPosition{server.Host, position}]++
		}
	}
	// exchangeAlongTrail moves one of host's servers from position from to position
	// to, and passes any imbalance that this causes on to the next host.
	exchangeAlongTrail := func(host string, from, to int) (hasExchanged bool) {
		isVisited := make([]bool, len(chains))
		for isUnbalanced := counts[hostPosition{host, from}] > counts[hostPosition{host, to}]+1; isUnbalanced; {
			index := 0
			for isVisited[index] || chains[index][from].Host != host || chains[index][to].Host == host {
				index++
			}
			chain := chains[index]
			counts[hostPosition{host, from}]--
			counts[hostPosition{host, to}]++
			host = chain[to].Host
			counts[hostPosition{host, to}]--
			counts[hostPosition{host, from}]++
			chain[from], chain[to] = chain[to], chain[from]
			isVisited[index] = true
			hasExchanged = true
			isUnbalanced = counts[hostPosition{host, from}] > counts[hostPosition{host, to}]+1
		}
		return hasExchanged
	}
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for _, chain := range chains {
			for from := range chain {
				for to := range chain {
					hasChanged = exchangeAlongTrail(chain[from].Host, from, to) || hasChanged
				}
			}
		}
	}
}

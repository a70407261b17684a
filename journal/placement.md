# Placement of servers in chains

## Problem

`init` must put each chain on three hosts and three racks, and spread heads and tails over the hosts, for 3 servers on
one host and for 1,000 on 100. The head does the most CPU work and the tail serves all reads, so a host with several
heads is a bottleneck.

## Options

These were compared by reasoning; only the final design was built.

- Consecutive servers, or a stride through the list. Right for uniform fleets only. With one host of 9 servers and
  three of 1 it puts whole chains on one host.
- Greedy by the fullest rack. It can leave a remainder that is all on one host. The fix is one rule: a host with as many
  servers as there are chains left must be in the next chain.
- That rule conflicts with the rack rule while there is slack: two hosts of one rack both look forced although one of
  their servers could be a spare. So spares are removed first, and no slack remains.
- Positions by local search over each chain's 6 orders. It can stop at a difference of 2. The problem is an
  equitable edge coloring of the bipartite graph of chains and hosts, and exchanging two positions along a trail
  solves it exactly in about 40 lines.

## Result

3,000 random fleets (3 to 14 hosts, 1 to 9 servers each, 1 to 6 racks) meet all three guarantees of `PlaceChains`.
`init` for 1,000 servers on 100 hosts took 5.3 s on a busy machine, with 1.2 s of user CPU time; the rest is syncing
4,000 files.

Placement does not scatter a host's chains over many partners. A server repairs from its own chain only, so scatter
would not speed up repair, and it would add triples of hosts whose loss destroys a chain.

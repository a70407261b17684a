# Quotas

## Problem

One token could fill every disk, and stored data is never deleted. The usage count existed, but only per chain, in the background, and nothing acted on it.

## Design

The limits are in the cluster map (format 4), so a server has them from its own disk while the registry is down. The unit is that of `usage`.

| Part | Choice |
| --- | --- |
| Place of the check | In the head, after the lookup, where `no_space` is decided. So a retry of a stored write gets its receipt, and a refusal confirms the epoch first |
| This chain's bytes | Every member refreshes its count each second. The head adds what it has admitted since |
| The other chains' bytes | Each head asks the other heads, twice a second with up to 10 chains, and at most 20 requests a second beyond. Only an exact count lowers an earlier one |
| The limit | A write is refused once the sum has reached it. So a blob's size decides nothing, and each chain can cross it by one |
| Rate | Heads also report their demand, including refused writes. A head admits what the others do not ask for, or else its proportion |
| A write over the rate | `overloaded` with `retry_after_ms`. The client waits that long, and does not avoid the chain, because a gateway's client serves every lab |
| Clients of 2f5e6884 | `permission_denied`, with the quota in its message |
| Privacy | A scoped token's map has only the quotas above or below its scopes |

## Options that were rejected on paper

- **Counters in the registry.** An outage would stop either the writes or the enforcement.
- **A fixed part of the quota per chain.** A prefix stays on one chain, so an instrument would get 1/N of its quota.
- **One head that sums for all.** It needs N instead of N² requests, and a fail-over of its own. It is the next step beyond a few hundred chains.
- **Sharing the rate by what the heads have admitted**, with a floor of 1/N. With 5 busy chains of 10 the shares alternate between 0.1 and 0.6, which averages 1.75 times the limit.
- **Holding a write in the head until its turn.** It keeps request memory, and its client takes the chain for slow and sends a second copy elsewhere.
- **`no_space` for older clients.** They would try every chain, and log a forward for each key. With an unknown code they would report a definite refusal although an attempt on another chain may be stored.
- **Admitting small manifests past the quota**, as a full chain does. Inline objects would then be unlimited. The price: an upload that the quota interrupts leaves blobs that count.

## Measurements

Single runs on a shared machine.

| Case | Result |
| --- | --- |
| `BenchmarkAdmit`, no quota in the map | 2.8 ns, which is one atomic load |
| The same with a size and a rate on the prefix | 149 ns, no allocation |
| 3 chains, a quota of 50 MB, `put` of 21 MB objects in a loop | 64 MB stored |
| 3 chains, a rate of 10 MB/s, `put` of 210 MB | 21.5 s; 24.4 s with the client of 2f5e6884 |
| Unit test in simulated time, 1 to 10 busy chains | Within 2% of the rate, or of a lower demand, over 30 s after 15 s |

## Limits

- A write over the rate sends its payload again with each attempt, up to about once a second.
- Writers below one rate limit are not served in order, so one of them can reach its timeout.
- All quotas of a head share one mutex. With any quota in the map, every write takes it.
- Reserved and unwritten bytes do not count. Nor do headers, so empty blobs are free.
- After a flood of invented names has truncated the usage table, an instrument's count may be only a lower bound.
- The deterministic simulation runs no usage count, and therefore no quota.

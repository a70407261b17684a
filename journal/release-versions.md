# Explicit versions, and one supported release

**Problem.** A release was inferred from absent fields, each by its own check or fallback: about 20 places, and six open bugs that needed a program
from before 2f5e6884. Without TLS or a token a connection had no hello, so no new frame type could be used safely. A log's format was inferred from `log_disks`.

## Names

The manual, the code's comments and the error messages had named releases by commit, which shows no order. They now use versions, and
[the changelog](../CHANGELOG.md) has the one table of their commits. The journal keeps the commits, since its measurements name them.

## Protocol version

| Option | Result |
| --- | --- |
| The version byte of the frame header | Rejected: 2f5e6884 closes a connection with any other value |
| A handshake before the first request | Rejected: a round trip more for each connection, and for each epoch change |
| A pipelined hello on every connection | Chosen. One small frame in each direction. Requests that precede its response use version 1 |

The hello's response had call ID 0, like a notice, so an empty one was ambiguous. It now has an ID of its own, which 2f5e6884 repeats.

The reserve of 64 descriptors for peers looked at the first frame. With TLS that was already a hello, so the reserve had admitted no peer there.
Its test used no TLS, and failed once every connection had a hello. The frame after the hello now decides.
While its clients hold every descriptor, a server of 2f5e6884 without TLS refuses the hello of an upgraded peer, as it always did with TLS.

## Refusing older servers

785233b sends the same hello and heartbeats as 2f5e6884. Only `counts_failed_disks` in its status differs. A server therefore asks each
process of a peer with version 1 for its status, once. Until then it answers none of that peer's heartbeats.
Refusing only in one direction would not do: two older servers would admit the upgraded one, which would then try to remove them.

Older clients are not refused. Those of 785233b cannot be told from 2f5e6884's, and refusing the rest would stop instruments whose appends work.

## Map format

A new field of the map raises `SelectFormat`. That is the only mechanism that excludes 2f5e6884:

- The change needs the status of every server and spare. The first handover had accepted two of three per chain; a silent one could then return and be stuck.
- A server with an older format gets no map, no answer to its heartbeats, seals or relayed requests, and its reports are ignored.
- A command with an older format cannot change the map. Checking that the format does not fall is not enough, since it keeps `minimum_format` and drops the field.
- A change that needs a later format also states it in `minimum_format`, which never falls. A server of 2f5e6884 had committed `mirror enable` without the field, and reported success;
  a model acting as a tester found that. The check of an upgrade had missed it, because it raised only `minimum_format`.

## Log format

A proposer of 2f5e6884 omits `log_format`, but lists `log_disks`, which gives the same value. It would ignore a later format, and could seal such a log too short.
A higher envelope format would stop it, but also every client of 2f5e6884, which decodes projections. So a later log format must wait for the map's format.
A seal needs a member of the epoch, and that refuses a proposer which cannot read the map.

## Kept

`Slots` in a projection has no reader. Removing it changed the checksums of re-encoded projections, such as the padding of a repeated rebuild.
A heartbeat still sends `counts_failed_disks`, which 2f5e6884 reads.

## Check

`TestRollingUpgradeKeepsEveryPromise` on 3 shared cores, with 2 chains, S3 and archive disks. Each run had 17 episodes, of which 8 were faults and 2 were scans with `verify` beside mixed releases.

| Run | Operations | Receipts of the old Go client and command | Result |
| --- | --- | --- | --- |
| Without TLS | 85,262 | 9,779 | Every promise passed. No old append failed while a host was upgraded |
| With TLS | 83,663 | 9,377 | The same |

Six earlier runs violated no promise either. One failed because R18 had no assertion: its only episode lasted 15 ms. The scans replaced that.
In a real cluster of 785233b, one upgraded server stayed out and raised the alarm while appends continued. With all three upgraded, the chain was healthy and had its data.

## The end of v0.5

The oldest supported release is now v0.6. Every heartbeat, seal, relayed request and change of the map already states the newest format that its sender reads, and v0.6 is the first with format 4.
One comparison therefore replaced the status request per process, the waiting call for a hello, and the fallbacks for several ranges and for subscriptions.

- Refusing in the transport's hello was rejected. A refused server would look silent to the guards of `declare-lost` and of a restore, which must see that it runs.
  A client instead adds the upgrade step to an `invalid_argument` from a server of protocol version 1.
- Clients of v0.5 are still served, as before: their appends work, and the refusals that protect them are a few lines.
- A map of format 3 and its logs without marks stay, for a cluster that has not run `finish-upgrade`. So does the check of every server before the format rises, since v0.6 can still have v0.5 beside it.
- The status keeps `counts_failed_disks`, by which the commands of v0.6 recognize a supported server.

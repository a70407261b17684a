# Usage, the audit log and the status page

After a day of work, no log named a token or an object, and nothing showed which instrument had stopped sending or filled the cluster.

## What an instrument is

A token looked like the natural unit, but the log does not record tokens, so no existing data could be counted, and a renewed token would
split an instrument in two. The manual tells users to start names with the lab and the instrument. An instrument is therefore the first two
segments of a prefix. For an object it is those of its directory, because a flat bucket would otherwise have one instrument per file.

## Where to count

Only the last option was built. The others were rejected on paper.

| Option | Problem |
| --- | --- |
| Counters in the head | Work and a shared map on the append path. They are lost with the head, and wrong if a batch is not committed |
| Scan the catalog for each request | One row per 128 appends at best: billions of rows per chain after ten years |
| Usage rows per extent in the catalog | A request reads extents times instruments rows. Released servers take every later table for extent rows |
| **Follow the committed logs in the background** | A new server must read all indexes once |

A task sums each committed log range once, from the index in RAM, the index file, or a pack's summary and batch table. It keeps the set of
counted ranges beside the sums. Sums and maxima commute, so gaps that repair fills later need no special case, and every member reaches the
same result. What is committed and not counted is known exactly, which is how an answer knows that it is incomplete. A checkpoint every
2 minutes bounds the work after a restart. Any checkpoint is consistent, so it needs no ordering with other writes.

Catalog rows have no time, and a pack's runs are a seek apart. The time comes from the batch table, by the end of the run's last batch.

Measured on a loaded 32-core machine, with 4 KiB appends at 7,500/s over 9,000 prefixes, by a 30 s CPU profile of the head (one run each):

| Work | CPU | Share of the head |
| --- | --- | --- |
| Counting | 0.06 s, or 0.3 µs per append | 0.5% |
| Noting the name for the audit log | 1 sample | 0.1% |
| `--audit-access` to a file, which is why it is off | 2.9 s, or 13 µs per append; no record of 232,500 was dropped | 16% |

The benchmark's prefixes belong to one instrument. `BenchmarkAdd` takes 0.16 µs per run with 9,000 instruments, and 2.5 µs with 2 million.

Not measured: the first count of a full server. It reads one summary and one batch table per pack, on one task, at the scrubber's priority.
That is about 375,000 packs for 1.5 PB, so expect days. Other members answer meanwhile, unless they were upgraded at the same time.

## Invented names

The table has 8 MiB. A fixed cap on new names would let a flood hide every later instrument, and a global heavy-hitter sketch would let
it evict small ones of other labs. Instead the node with the most children drops its smaller half, whose bytes stay in its total. A name that
may have been dropped is marked as a lower bound, also after a merge across chains. The first draft summed each extent into its own
table and merged that. During a flood it would have dropped a large instrument's small recent writes, so writes go straight into the table.

A token scoped to an instrument can invent nothing that counts. One scoped to a lab affects that lab. An unscoped one can make every name
that is new afterwards a lower bound, permanently.

## The audit log

A request never waits for the output, so a full disk or a blocked pipe loses records and not appends. The log says how many. Each class has its own
queue. Refusals have a limit per token or host under the total limit, so that one flood hides no other caller.

The binary protocol refuses a wrong role before it reads the body, so that record has no name. Reading the body for it would let a refused
caller take memory. A gateway's own requests carry a tag and are skipped, so that each access appears once, with the real caller.

`init-registry` and `rebuild-registry` bypass the servers. Registry nodes therefore record every write with its certificate. An external etcd
does not, so commands that use the deployment directory also record themselves there.

## Several scopes

A released server ignores unknown claims, so it would take a token with only `scopes` for one without a scope. Such a token starts with `cst2`,
which it refuses. It already refused unknown roles. Both were checked against a cluster of b6cd9d4.

## The status page

- A reload cannot mark the page of a frozen server, because the browser keeps the old page while it waits. A script fetches the page and
  updates it node by node, which also keeps the focus and the selection. The policy allows that one script by its hash.
- With a revoked token that fetch hung in the browser's password dialog, and the page blamed the server. It now gets no Basic challenge.
- "106752 days left" is the longest `time.Duration`. The first speed sample of a repair was measured from the zero time. A stuck repair also
  counted the invalid bytes that it fetched again and again as speed. A pass without progress now resets the speed.
- Screenshots showed what the assertions had missed: "Stored 0 B" under a provisional seal, and commands to give up all three servers of a
  chain that was only unreachable.
- A browser shows an aborted listing without any error. The index now starts with a warning that only its last line hides. It first followed
  the heading, and a test under load showed the heading alone: at the abort, Chromium discards what it has received but not parsed.

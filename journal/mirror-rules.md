# Three rules for the mirror

Eight bugs, found by models acting as testers, let `mirror wait` confirm what did not come back. Each needed a rollback, an abandoned restore, a key rotation, a new generation or a read error.
They were fixed as three rules, R34 to R36, and not one by one. No speed was measured; the costs below are counts of requests.

## R34: numbers prove no common history

The comparisons are in package `lineage`. The agent, `mirror verify`, `enable` and both restores call them.

- **Evidence is keys, not valid objects.** The agent compared the cluster with what it had read back, so a damaged or unreadable chunk hid a rollback. Only committed bytes get a key, so the key is enough.
- **Maps have no parent checksum.** Adding one changes the map's format, and so needs a finished upgrade. Instead a map must have the mirrored one's chains, gaps and [revocations](bugs/operator-rolled-back-map-replaces-mirrored-revocation.md), and at least its version.
  A running agent therefore misses a rollback that is followed by as many changes of the map before its next poll, unless an epoch differs. The next version then replaces the mirrored one.
- **A conflict of maps can end.** Servers merge the branches of a forked registry, so a later map that contains the mirror's starts a new session. A conflict of epochs or logs stays.
- **A stale server is no rollback.** Asking the registry whenever a server lags would cost one read per chain and change of the map. The agent asks after three such polls.
- **A second agent** could have waited for the owner to upload a handover's epochs. Then one agent's outage would stop the others. So each agent lists before it uploads a projection, which also covers a duplicate agent.
- Wrong guess: every contradicted epoch is a rollback. A rebuild legitimately abandons a one-member epoch, which has no log.
- Seed 16 of `TestR34HoldsThroughRollbacks` found a further hole. A paused duplicate agent had missed the start of generation 2. After a rollback to before that, it confirmed blobs in generation 1 for up to 30 s. The agent now lists the generations before it uploads an epoch.

## R35: unknown is not absent

`protocol.ClassifyRead` gives the result, and `requireProof` in package `logreader` precedes each report of absence.

- **The memory of failures stays**, because repair must prefer other objects. Letting entries expire was rejected: holdings would flip, and each flip restarts a salvage. A request for a proof repeats the reads instead.
  Only a repetition of over 2 s is reused, for 10 s and its own duration, since the server's request times out.
- **`--accept-data-loss` writes a record into the store.** A flag on `declare-lost range` would have had to pass through the client, the server's block search and the relay, and would not work with servers of v0.6.
  With the record, reads answer `data_lost` afterwards, and the waiver after a restore needs no second acceptance. Readers of v0.6 skip the key, so the format stays 1.
- Wrong first attempt: a read without a failure counted as intact. After a read error the agent uploads an incomplete pack from the damaged servers, whose authentic but invalid bytes then hid the unreadable pack.
- **A pack without its record** is now read, with its block checksums checked. Seed 159 of `TestMirrorEventSeeds` showed that a corrupted upload then made a lost range `unavailable` until its declaration. So only its intact batches are reported.
- The audit: repair from peers and `verify` separate read errors with `disk.IsInconclusive`. They were not changed, and not examined path by path. Salvage did not wait for the mirror, and ignored its failed fetches.

## R36: a restore gives up nothing that the store holds

`lossList` in package `recovery` is the only way in which a restore gives something up.

| Option for `--new-generation` | Result |
| --- | --- |
| Record the earlier generation as an ancestor, with limits at the seals | Saves the second upload. But an agent of v0.6 ignores limits, and would take the inherited bytes for a rollback. It does not help the generations that v0.6 has started |
| Refuse, and name `--generation` | `--chain` has no generation to select, and the newest bytes would be lost instead |
| **Readers take a log from every generation** | No change of the format. Five more listings per log and generation. Chosen |

- A log's bytes are the same in every generation, because one process writes it. Its length is not, so seals and epochs come from one generation.
- A new generation does not carry the limits of an earlier restore. While that restore's gap is unwaived, `mirror restore --chain` can therefore extend its logs by what the old site uploaded late.
- A restore whose servers never mirrored an epoch is replaced by its parent if that has more. Doing so always would break the repetition of a command that has already filled a part of the registry.

## What a new generation accepts

Wrong guess: `--new-generation` accepts the loss of whatever only an earlier generation has. A tester, a model, rolled a chain back after that command, and nothing noticed.

| Option | Result |
| --- | --- |
| Record the accepted losses, and count the rest of the earlier generation as evidence | Also covers what the old session uploads during the command. But the command and every starting agent would list all earlier logs, and the evidence would go with that generation |
| **Record each chain's confirmed position** | Two requests per chain. The agent needs no earlier generation. Chosen |

- The position is that of the last writable epoch, since a rebuild may abandon a read-only one.
- A restore counts it only as far as another generation holds that log, so it refuses for nothing that the store lacks.
- A chain that confirms no position fails the command. Skipping it would leave unprotected just the chain that is about to be started from copies.

# names-4: a recipient learned of a handover only from the registry

- **Found by** a model acting as a tester. The registry was killed just after a handover, and 13 of 19 commands failed.
- **Cause.** Nothing passed the map between chains, so the two chains referred clients to each other.
- **Fix.** A server that refers a client to a slot's owner also asks that chain for a newer map.
- **Test.** `TestReferralsShareOneFetchOfTheOwnersMap`.
- **Cost.** While it refers clients, a server sends each server of that chain up to two small requests per second.

What remains: if the registry fails between a freeze and its publication, the frozen slots wait for the registry. In both runs of
`names_frozen_slots_wait_for_registry.py`, 10 of 12 keyed appends failed, and none in its control.

A prototype passes the script, but was not landed: the recipient starts once every member of the old owner reports that it has stored the freeze.
No append failed in three runs, against 10 of 12 in one run without it, and the handover tests of the rules and the simulation passed.

It was rejected for a risk that follows from the design and was not reproduced. The map would not name
every chain that holds names of a slot. If the old owner were destroyed before the publication, those objects would read as absent and could
be written again. A safe version first commits the intended grants to the map, which needs a new map format. That was not built.

## The other ways to close the window

None was built, since each has a trace against it.

| Option | Why not |
| --- | --- |
| The old owner takes names again while the publication is unanswered | The publication may be stored. The recipient then asks for absence only up to the freeze, and a name gets two values. This is the late commit of [record-11](record-11.md), which the model shows |
| One transaction commits the freeze and the map | The recipient could get a proof of absence from the only server that has stored the freeze. If that server and the registry are lost, the rebuilt epoch can seal a longer log, whose unacknowledged binding precedes an acknowledged one. The old owner would have to withhold proofs until all its members have stored the freeze, which servers of v0.6 do not |
| Publish the intent first | A new map format, as above |

Each would also leave the outage in the same operation: a freeze is an epoch change, so a registry that fails a moment earlier stops the whole chain (record-11).

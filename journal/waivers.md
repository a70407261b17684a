# What a waiver covers

## Problem

A chain that has lost records together with their names cannot prove that any name is free. `--waive-proof` lets it go on. Up to 2f5e6884 a waiver
named a log range, often a whole pack, and each server worked out which blocks it covered: from `lostBlocks` in its catalog, scopes in its `salvage`
file, and its peers' reports. Testers, who were models, broke that in each round, and each fix added state that could vanish or lag. Seven bugs were open:
[repair-3](bugs/repair-3.md), [block-3](bugs/block-3.md), [migrate-5](bugs/migrate-5.md), [backup-2](bugs/backup-2.md), [backup-4](bugs/backup-4.md),
[waiver-4](bugs/waiver-4.md) and [restore-3](bugs/restore-3.md).

## Decision

1. A name or key with a catalog row is never absent. It answers `data_lost`, and is listed as unreadable. Such a loss needs no waiver.
2. No waiver applies to byte ranges. Unlike a name, a range is never needed again: every epoch has new files.
3. A waiver is `{epoch, range, digest}` in a projection. The digest covers the names and keys that are still known there. The command needs equal digests from all servers,
   which first exchange their rows. A server applies the waiver while its own digest is equal.
4. A server that knows more has the waiver ended in a new epoch, and returns none of that range's names before. One that knows fewer only stops applying it, so that a repair can bring it back.

A server reports its waived gaps as gaps, with a second list that says which are waived. The asking server decides whether its kind of query accepts those, and thereby
knows when to set `has_unidentified_loss`. The lost end of a log is the same structure with an unknown end, so a restore from a mirror can use it too.

## Options

| Option | Result |
| --- | --- |
| No waiver at all | The chain would refuse every new name, key and listing for ever, and could not hand its slots over |
| The digest in the cluster map | 2f5e6884 drops unknown fields from each map that it commits or relays |
| Digests without rule 4 | A gap's digest is constant. Waive, restore and lose again: the old waiver matched, and an object that had been read in between was `not_found`. `TestR8WaiverEndsOnceItsRecordsAreRestored` fails that way |
| Each projection repeats its parent's waivers | A proposer of 2f5e6884 would drop them. A page of 256 projections would also carry 256 copies |
| Only the changes in a projection | Reading them back needs every bundle decompressed, since a bundle of 2f5e6884 does not mark them |
| **The latest projection that has any counts, restated every 32 epochs** | Chosen. No bundle takes the latest statement |
| A digest of the rows that the pack's file yields | Cheap, but a catalog can know more than its file. Another server would report those names as absent |
| A scan of the catalog at each start | New names would wait for it after a restart of the chain |
| **One scan, recorded in the extent's row, and cleared before any new row** | Chosen. The time of a scan was not measured |
| Converting old waivers | They would cover whatever was lost since |
| Letting `cat --since` pass a loss by the time of its epoch | Safety would depend on a clock |

## Wrong guesses

- The suspected bug with request IDs seemed to need new code for readable runs. Those already had their rows; only [lost runs](bugs/pinned-substitute.md) lacked them.
- A pack with a lost summary and a lost run was always partial after a rebuild, although its substitutes had every row. The old waiver had hidden that. With digests it would have needed
  another waiver for no loss, so complete substitutes now make it complete.
- The first version still dropped the rows of a pack whose file was gone on every server, so its waiver made names absent that the catalogs had just known. Such a pack now gets an empty
  *placeholder* file with substitutes, and needs no waiver. That costs a scan of the catalog per pack, and each `verify` reads the placeholder and looks up its names. Neither was timed.
- Placeholders covered only whole packs ([trial-11](bugs/trial-11.md)). Now a server that discards a working catalog first *retains* every name that no file reproduces. The first version missed the two moves of a catalog ([late-2](bugs/late-2.md)). Keeping the rows themselves
  was rejected: their keys name a server's own extents, so the digests would never agree. A retained name only withdraws the waiver from its own lookup, so the rules for gaps decide between `data_lost` and `unavailable`.
  Placeholders stay, because they need no waiver.
- `lostBlocks` also told repair which damage was new. A list in memory still does, but no answer depends on it.

## Limits

- A catalog that is deleted or fails retains nothing. Its names survive only in the other servers' catalogs.
- If one server has a lost range in segments and another in a partial pack, their digests agree only once the former has [taken that pack](bugs/found-31.md).
- After any waiver, `cat` of every prefix needs `--allow-incomplete`, because any prefix may have had a file in the loss.

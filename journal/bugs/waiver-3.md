# waiver-3: a server with a superseded scope ignored the current scope of its peers

- **Found by:** a model acting as a tester, as a gap in the fix of [migrate-5](migrate-5.md).
- **How it showed:** A server was killed just after a repeated waiver, and lost its catalog. An index that was lost everywhere meanwhile read as `not_found`, and a `put` of other bytes succeeded.
- **Cause:** A server took its peers' scope only if it had no record for the pack, and a superseded one counted.
- **Fix:** It also takes that scope if its own is superseded and its catalog has no lost blocks of the pack.
- **Test:** `TestServerWithASupersededScopeAndNoCatalogTakesThePeersScope` fails without it. The tester's script passed once.
- **Cost:** From the code, a waiver must be repeated if only such a server knew of the damage that it was meant for.
- **Failed attempts:** None.
- **Remaining:** From the code, a server that has missed a waiver and kept its catalog extends it to the damage that it finds before it processes that waiver. It cannot tell that damage from an earlier one that awaits confirmation. That is listed with migrate-5.

# sector-2: a registry node panicked after it had removed itself

- **Found by:** a model acting as a tester of the fix of [salvage-8](salvage-8.md).
- **How it showed:** In 2 of about 35 removals for a damaged WAL, the process exited with "failed to find local ID in cluster members".
- **Cause:** etcd's Status handler panics between a member's removal and its stop.
- **Fix:** A request that panics on a removed member gets "server stopped".
- **Test:** `TestRemovedMemberReturnsAnErrorInsteadOfPanicking`. It probes a removed member over gRPC, and panics without the fix. Its first version called only `callMember`, and passed when the listener did not use that.
- **Cost:** One lookup of the membership per request.
- **Failed attempts:** None.

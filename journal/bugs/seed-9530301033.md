# Audits kept an agent from deleting chunks

- **Found by:** the simulation: in seed 9530301033 of `TestMirrorSeeds`, on a commit that was later rebased, chunks stayed for 90 s beside their packs.
- **Cause, from the trace and the code:** An agent deleted a log's chunks only after it had read every pack that another agent had stored for them. Each audit forgets those reads, and that seed had one every few seconds. It costs space, and delays that chain's pack uploads.
- **Fix:** It deletes after each pack.
- **Test:** `TestChunkIsDeletedBeforeTheNextPackIsRead`.

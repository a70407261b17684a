# A restored full chain took appends, so its copy never fitted

- **Found by:** a model, acting as a tester.
- **How it showed:** A full chain was restored onto disks of the same size. It took new appends while the copy was pending, and the confirmed blobs then stayed `unavailable` for good.
- **Cause:** Available space ignored the bytes that were still to be copied.
- **Fix:** A server of a restored chain deducts its missing and unarchived bytes from the space in its heartbeats, which decides `no_space`, the chain's use and handovers.
- **Test:** `TestRestoredChainKeepsTheSpaceThatItsCopyNeeds`.
- **Cost:** A lost range takes space until it is declared. The replacement of a server in a chain that was never restored still counts its missing bytes as free.

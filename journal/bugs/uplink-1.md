# uplink-1: a backlog on a saturated uplink leaves a paused chain late (open)

- **Found by:** a model acting as a tester.
- **How it showed:** One Go client had 5,000 plain appends of 4 KiB behind an uplink of 40 Mbit/s, with two chains and TLS. One member paused for 5 s. No receipt then came for 2 to 5 s in 14 of 27 runs at 6353e1fc, 7 of 9 at e3db9d4e, and 0 of 18 with v0.6. The cores were oversubscribed.
- **Cause:** Not established. In a traced build, the silence timeout had grown to 1 s with the latency of the client's own link, and the first suspicion came 2.5 s after the pause.
- **Fix:** None was tried.

# ci-races-parallel: five scenarios starved together under the race detector

- **Found by:** `.ci/run` at 346369a1, beside six simulations at idle priority. The same product code had passed it before.
- **How it showed:** The four `stale-head` cases and `failover kill-head` broke P5 in the same 90 s. Servers without a fault got no answer from each other or from the registry.
- **Cause:** Inferred. Up to ten clusters ran at once with the detector on the 8 cores of their lane, and the proxies of all run in the one test process. In two runs that passed, those cores were 82 to 95% busy for 75 s. The product recovers slowly from that, as in [K20](K20.md).
- **Change:** That stage runs four tests at once. No limit, load or duration of a case has changed, and the run without the detector still has ten.

# probation-3: a second member is removed again for a disk hang that has ended (open)

- **Found by:** a model acting as a tester.
- **How it showed:** One server was down, and another's disk hung for 8 s. Its return took 3 epochs instead of 1, in 3 of 3 runs. The chain was read-only for about 30 ms more.
- **Cause:** From the code, its heartbeats report the latency of the finished write for 2 s, which counts as a current hang.
- **Fix:** None was tried.
- **Test:** `probation_ended_hang_removes_member.py` is expected to fail.
- **Cost:** None.

# partial-2: an older peer makes an upgraded tail answer `unwritten` for a blob in an unlocated run (open)

- **Found by:** a model acting as a tester.
- **How it showed:** After the damage, rebuild and waiver of [repair-3](repair-3.md), an intact blob read `unwritten` while the head still ran 785233b.
- **Cause:** That release ignores `requires_all_runs` and reports no gap. The tail takes any response without gaps as a proof of absence.
- **Fix:** None is included. One that echoes the field in the response was written, but its checks did not finish in time.
- **Test:** `partial_old_peer_proves_unwritten.py`, which is expected to fail.

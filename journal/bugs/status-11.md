# status-11: `status` shows 0 B free for a chain that has space (open)

- **Found by:** two models.
- **How it showed:** One of the chain's servers had no working log disk.
- **Cause:** By the code, a chain's free space is the least of its responding servers, and `sumFreeBytes` counts no failed or lost disk.
  A server without archive disks therefore has 0 B. With archive disks, [audit-7](audit-7.md) has the same effect.
- **Fix:** None.
- **Test:** None.
- **Cost:** None.
- **Failed attempts:** None.

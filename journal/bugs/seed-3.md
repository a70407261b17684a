# seed-3: a range stayed missing after damage to both of its packs (open)

- **Found by:** the simulation.
- **How it showed:** Seed 7700036 near ac13353: after a misdirected write in one pack and a truncation of the other, 24 KiB stayed missing on all servers. An unused segment had supplied only the last 16 KiB.
- **Cause:** Not analyzed. Later commits change the schedule, and the seed passes.
- **Fix:** None.
- **Test:** The seed.
- **Cost:** None.
- **Failed attempts:** None.

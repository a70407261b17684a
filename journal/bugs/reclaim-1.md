# reclaim-1: damage beyond a seal keeps an archived segment (open)

- **Found by:** seed 8300004690 of `TestSeeds` at commit ce54bec6, and again by 9290028551 at 25c85664.
- **How it showed:** A server kept a segment whose remaining batches were all in packs, also after a restart. No answer was wrong.
- **Cause:** The segment had the range [20480, 32768), and the log was sealed at 28672. After archiving, an extent for the uncommitted rest still used the file, which keeps it by design.
  A truncation then destroyed that batch. Damage beyond a final seal is never repaired, so the extent stays, and reclamation examines only files that no extent uses.
- **Why it stays:** It costs the space of one segment, which an intact uncommitted batch costs too. A fix adds a new way to delete a file. The simulation does not excuse it.

# input-2: one retry of a reused request ID stalled the head

- **Found by** a model acting as a tester. After 50,000 appends with one ID, a retry took 1.4 GB and stopped the chain for 5 to 13 s.
- **Cause.** The index in RAM visited a run once for each of its matching records, and applied the limit only at the end.
- **Fix.** Each run is visited once, and the search keeps at most two pages and one run of entries.
- **Test.** `TestRepeatedRequestIDCostsOneVisitPerRunAndOnePage`.
- **Cost.** None measured. The work stays linear in the records with that ID.

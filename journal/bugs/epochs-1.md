# epochs-1: the only member of an epoch retried a failing admission without backoff

- **Found by:** a model, in the simulation.
- **How it showed:** The second server passed its test writes, but could not store a seal's extension. The two servers abandoned 120 proposals in 20 s.
  Each read the registry, requested the reports of a seal and logged a warning.
- **Cause:** Probation is waived below 2 members, and every failed proposal was retried after 250 ms.
- **Fix:** In a one-member epoch, the interval between the starts of equal proposals doubles, up to 2 s. Another epoch or set of servers has no delay.
- **Test:** `TestFailedAdmissionsToAOneMemberEpochBackOff` allows 22 proposals in 20 s. `TestP5BackoffDoesNotDelayTheAdmissionOfAnotherServer` also passes without the fix.
- **Cost:** After such a fault, appends resume up to 2 s later. P5 allows 5.4 s to detect a fault, which this case does not need.
- **Failed attempts:** None.

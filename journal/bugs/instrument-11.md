# instrument-11: `compare` skipped an earlier owner

- **Found** by a model acting as a tester. After a handover it reported 3 copies of small files on a chain with one server.
- **Cause.** A chain whose projection the client had not cached was left out of the count.
- **Fix.** As instrument-1. The owner, every earlier owner and the chains of all blobs are asked, under a map as new as theirs. Without an answer
  `compare` fails, and `put` omits `copies`.
- **Test.** TestCopiesIncludeTheEarlierOwnerOfAName, TestCopiesAreUnknownWithoutAnAnswer. instrument_compare_ignores_earlier_owner passes.
- **Cost.** The count is a lower bound: an earlier owner counts also for a manifest that it does not hold. A `put` waits up to 10 s for a silent
  chain.

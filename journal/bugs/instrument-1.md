# instrument-1: `compare` reported 3 copies of files that had one

- **Found** by a model acting as a tester. After two archive disks failed, `compare --min-copies 3` exited with 0.
- **Cause.** The client counted the members up to the tail, and a member that loses a disk keeps its position.
- **Fix.** The client asks each chain that holds the object (`TypeCopies`). The tail confirms its epoch and applies `ListCompleteCopies` to its status
  and the last heartbeats. `status` no longer calls a chain healthy while a member has not checked its files.
- **Test.** TestR14MemberThatLacksBytesIsNoCopy, TestCopiesAreThoseOfTheLeastCompleteBlobChain, TestAssessChain. instrument_compare_overstates_copies
  passes.
- **Cost.** One more request per chain for each file of `put`, `sync` and `compare`; not measured. `compare` fails against servers that are not
  upgraded.

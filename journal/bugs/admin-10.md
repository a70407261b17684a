# admin-10: a repeated `add-chain HOST...` failed beside a spare

- **Found by** a model acting as a tester. The first run left a spare on a host that also got a member, and the second was refused.
- **Cause.** A host stood only for its unused servers, so the repetition saw two members.
- **Fix.** If any argument has no unused server, every host stands for all of its servers that are not lost.
- **Test.** `TestRepeatedAddChainSelectsMembersBesideASpare` in internal/cli.
- **Cost.** None.
- **Failed attempts.** None.

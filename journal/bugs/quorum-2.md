# quorum-2: automatic replacement took a full spare

- **Found by:** a model acting as a tester.
- **How it showed:** The chain, which had worked with two members, then refused appends with `no_space`, although another spare was healthy.
- **Cause:** The check of a spare covered only failed and missing disks.
- **Fix:** It also refuses a full server, and one whose log disks are all full. `status` warns of such a spare. Nothing checks that a spare is large enough: the size of a chain's logs includes padding, and could exclude a spare as large as the members.
- **Test:** `TestFullSpareIsSkipped` and `TestFullSpareIsAProblem`.
- **Cost:** `replace`, `add-spare` and `add-chain` refuse a full server.
- **Failed attempts:** None.

# repair-2: a pack with a lost end was never copied

- **Found by:** a model acting as a tester.
- **How it showed:** A reinstalled server stayed `repairing`, and served no blob of that pack.
- **Cause:** A transfer required a valid summary.
- **Fix:** The pack is installed as damaged, with the rows that its runs yield ([repair-3](repair-3.md)).
- **Test:** The case "last blocks of a pack" of `TestBlockThatIsLostEverywhereCostsNothingElse`.
- **Cost:** One read of each run per transfer.
- **Failed attempts:** None.

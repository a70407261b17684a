# record-1: an acknowledged range read `unwritten` after a crash of all members

- **Found by:** a tester (a model), on real processes. It was known before as K1.
- **How it showed:** all members were killed within 20 ms of a receipt, and each lost the same sector of that batch. The range then read `unwritten`, and a second `write` of other bytes got a receipt.
- **Cause:** only a later batch header records a commit, and an idle head logged one 20 ms after the receipt. Without it, a zeroed sector equals a torn write, so the seal ended the log before the batch.
- **Fix:** the head logs the watermark at once, in the next batch or an empty one, and sends receipts when that batch is committed. A lookup that returns a record waits for the same, because a client that finds its object stored reports success. A seal also uses the watermark of a header that it merged from damaged copies. No format or message changed.
- **Why reads wait:** hiding a record until its commit is recorded would break P3 on a new tail behind a head of an earlier release, which acknowledges sooner.
- **Tests:** `test/rules/commit_record_test.go`. Scripts that need an acknowledged batch without a record now remove the record from the disks.
- **Mixed cluster:** all 7 placements of new servers beside 785233b passed appends, repeated uploads and immediate reads, on real processes.
- **Cost:** [measured](../fix-costs.md#the-commit-record-alone) together with the other fixes. A second sync and round trip per receipt, and up to one empty 4 KiB batch per batch in a segment. While a chain is stalled, a read or listing that includes its last committed batch waits for 1 s and gets `unavailable`. Behind a head of an earlier release, a read just after a receipt took 24 ms instead of 2 to 5 on an idle chain.
- **What remains:** if every member loses the batch and every later header, no trace of the commit exists, and the disks equal those of an earlier crash. A head of an earlier release keeps its window of 20 ms.
- **Failed attempt:** the first version was not landed, because 12 rule scripts encoded the old order of messages. It also ignored a commit record of which every copy was damaged, and let a draining head seal before its receipts.
- **Later:** the [persist mark](../persist-mark.md) replaced the commit record, except on hard log disks and during an upgrade.

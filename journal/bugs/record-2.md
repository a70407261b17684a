# record-2: a key got two receipts, and a pinned append two copies, under a provisional seal

- **Found by** a model acting as a tester. After a crash of a whole chain, an acknowledged keyed append was later refused as other bytes.
- **Cause.** `findRequest` took every failed lookup of the live logs for a miss.
- **Fix.** It returns the error for keys, forwards, redirects, pinned retries and `CompareOutcome`. Only a plain retry is still stored, which P5 needs. The simulation, `check` and the independent checker lost their excuse (`hides_records`, `was_original_hidden`), and the simulation fails at the second record.
- **Test.** `TestR4KeyedAndPinnedAppendsWaitForAFinalSeal`, `TestHandleDecidesEachWrite`, `TestOutcomeIsAbsentOnlyWithProof`, `TestOnlyAPinnedAppendIsSentAsPinned`, and a mutant each for keys and pinned retries.
- **Cost.** Availability. Every new key of a chain, and every pinned retry, waits while a seal is provisional or no answering server has a complete index. That can need an operator. With a lost index they get `data_lost` until `--waive-proof`. A resumed `put` waits for such a chain, up to its timeout, before it sends an unconfirmed blob again.

The head could not tell a pinned retry from a plain one, and released servers refuse an unknown flag. The design was a new flag that clients send only to heads that know it.
That was not needed: b6cd9d4, 40110fd and 785233b read the bit for hop 1 only if the record has a key (checked in their source). Without a key it now means pinned, and an old head ignores it.
A pinned append is protected once its client and its head are upgraded, and a key once its head is. Keys that are already bound twice stay so.

# A client's queue for a rate quota delayed writes that no quota limits

- **Found by:** a model, acting as a tester. Both cases were regressions of the queue that serves a client's oldest write first.
- **How it showed:** A new quota of one instrument delayed another of its lab by 21.6 s. And the repeat of a stored keyed append waited 16.6 s behind new ones.
- **Cause:** The client guessed the quota from its cluster map, which was stale. And only the head knows that a write is stored.
- **Fix:** A refusal names its quota, and the guess is deleted. Before a write that may be stored waits, it is sent once as *repeat only*, which the head answers if it has the write, and otherwise refuses without a charge. The client sets that flag only in an epoch whose head has named a quota, so v0.6 never gets it.
- **Its own regression,** found by a second tester, a model: under a lab's and an instrument's quota, a write moved to the lab's queue, which alone got its receipt, so 45 of the instrument's 100 appends failed. A receipt now advances both (`TestWriteThatTwoRateQuotasDelayAdvancesBothQueues`).
- That tester also showed that a repeat which joined between an epoch change and the next refusal made no check. That refusal now wakes it (`TestRateQuotaDelaysNoRepeatAfterAnEpochChange`). With a head of v0.6, a repeat still waits.
- **Rejected:** An ordinary first attempt would overtake the older writes. A lookup without the payload would let an `append` token guess a short blob by its checksum.
- **Test:** `TestRateQuotaDelaysNoOtherPrefix`, `TestRateQuotaDelaysNoRepeatAndKeepsTheOrderOfNewKeys`, `TestRepeatOnlyWriteStoresNothingNew`.
- **Cost:** While a quota delays writes, each keyed one crosses the link once more.

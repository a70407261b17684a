# reply-1: new idempotency keys get `unavailable` under a provisional seal

- **Found by:** a model acting as a tester of the fixes.
- **How it shows:** a whole chain crashes, and two of its three servers return. Plain appends resume. A keyed append fails with `unavailable` until the third returns or is declared lost.
- **Cause:** it is the cost of the fix of [record-2](record-2.md). A new key needs proof of absence, and a provisional seal gives none.
- **Status:** open. No safe fix exists, by the argument below.
- **Test:** `reply_new_key_blocked_by_provisional_seal.py` shows it. `TestR4KeyedAndPinnedAppendsWaitForAFinalSeal` requires the refusal.

## Why no fix is safe

Take members a, b and c, and two histories. In both, all three crash, a and b restart, and a client then appends under key K.

1. K was never used. The logs of a and b end at offset L.
2. K got a receipt for a batch above L. Then the disks of a and b returned to their state at L: by a restored snapshot, or a device that lost synced writes.

Server c kept its disk, so the second history is within P1, and K must return its first receipt or fail. The disks of a and b, the registry and the request
are equal in both histories, so every algorithm that cannot reach c gives both the same answer. A receipt in the first is therefore a second receipt for K in the second.
That was record-2, a wrong answer, which is worse than a refusal.

## Rejected

- **Trusting the commit record of [record-1](record-1.md), or a marker of a clean stop.** Both are on the disks of a and b, and return to the earlier state with them.
- **Trusting two members that agree.** They agree in the second history too.
- **Storing the blob, and binding the key later.** The receipt cannot be withdrawn when c returns.
- **Trusting a first attempt.** A key may have been used by any client, at any time.
- **Recording each key, or each watermark, in the registry before its receipt.** That separates the histories, but appends would stop whenever the registry is down, which the manual promises they do not.

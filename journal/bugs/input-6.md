# input-6: Compare requests took memory outside the pools

Found by a model acting as a tester. 8,000 pipelined comparisons took a head to between 0.6 and 5 GB.

**Cause.** A comparison allocated its buffer without a reservation, and read as the server's own work, which is never refused or canceled.

**Fix.** Comparisons, repeated keyed appends and retries reserve their buffers in the pools of responses. They read with their caller's
share of the disk, and stop when the caller leaves.

**Test.** `TestComparisonsBeyondTheMemoryPoolAreRefused`. In the script, the head peaked at 205 MiB, and the slowest append took 0.3 s.
The script's manifest of 8 MiB is now refused when it is written, so that case did not exercise the reservation.

**Cost.** A comparison or a retry can get `overloaded`, which clients retry.

# client-12: On a slow uplink with a deep queue, an append was sent several times

Found by a model acting as a tester. At 2 Mbit/s with a queue of 6 s, a blob of 8 MiB was sent 3 to 4 times, and two of three appends failed.

**Cause.** After a packet loss, nothing arrives in order until the retransmission has passed the queue. The client closed a connection after a constant 5 s of that.

**Fix.** The 5 s start after the link's delay, which is at most 20 s. That is four of the kernel's round trips, or the duration of the current or
preceding transfer if that is longer. The latter serves downloads and systems other than Linux: a transfer builds no queue longer than itself.
The write timeouts, and the server's timeout for a stalled body, also grow by four round trips.

**Test.** `TestBlobIsSentOnceAlthoughARetransmissionWaitsInADeepQueue`. The script's append took 35 s and 1.05 bytes per byte.

**Cost.** If a partition interrupts a long transfer, the client connects again up to 20 s later. A new epoch, or another chain that answers, still ends the wait.

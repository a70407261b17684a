# 19,000 writers on one chain

## Problem

With 19,000 closed-loop clients of mixed sizes, one chain fell from about 40,000 appends/s to a few thousand, and appends
timed out. No test had that many active writers on one head. There were three causes.

1. The head's live heap passed its soft limit of 400 MiB, and `gctrace` showed back-to-back collections of up to 760 ms.
2. The 64 MiB for small requests hold about 10,000. The others were refused after 50 ms. A refusal costs a read of the body
   and a reply, and the retry needs a lookup for duplicates, so refusing was more expensive than serving.
3. A client polls the chain for a newer epoch once a request is 200 ms old, and here the normal latency is 500 ms.

## Changes

| Step, cumulative | Idle VM, appends/s | Shared machine, appends/s |
| --- | --- | --- |
| Before | Timeouts; the baseline, `9971dc6`, gives 1,200 to 6,500 | Stalled |
| The memory limit grows by 22 KiB per connection | 4,000, no timeouts | 10,400 |
| A request waits up to 1 s while its queue advances | 47,000, 36,500, 32,800 | 20,000, 14,900, 23,100 |

The first idle figure used 4 client processes with 32 processors each, and the last ones 2 with 8, so only the shared machine's
column isolates the second step. The wrong guess was that the collector was the whole cause.

With 4 appends of 4 KiB in flight on each of 19,000 connections, the first step alone still had timeouts. With both, one run on
the shared machine gave 72,500/s, no errors and 791 MiB.

The costs: peak RSS rose from 550 to 780 MiB, and a busy server now says `overloaded` after 1 s instead of 50 ms. A stalled
one, whose queue does not advance, still says so after 50 ms.

## Not adopted: slower polling

A prototype, which was not kept, paused for 8 round trips between polls (`RTT=8`). It gave 7,700 against 4,000/s before the
second step, and 21,000 and 26,700 against 14,900 and 23,100/s after it. It is the next change to make. It was left out because
it can delay a failover by up to 1 s, and there was no time to measure that.

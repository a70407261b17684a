# Repair speed and its effect on live appends

## Problem

A returning server should use 70% of the spare disk bandwidth and keep the live p99 within twice its normal value. Neither is met
when all replicas share one disk. docs/failures.md has the current figures.

## The transfer

The first version fetched verified whole batches, one chunk in flight, because the next offset was known only from the reply. It ran at
210 to 435 MB/s on tmpfs on a busy machine. Chunks now ignore batch boundaries, 4 are in flight, and the receiver joins a batch that spans two.

Alternating on that busy machine with almost no live load: 508 and 505 MB/s against 425 and 492. That gain is within the noise. A profile of the new
version at about 950 MB/s shows 57% of the receiver's CPU in `pwritev`, most of it tmpfs allocating pages, so on tmpfs the single writer is the limit. An idle
machine gave 834 MB/s beside 100 MB/s of live load, with a p99 ratio of 1.15.

## The controller

The rate rises 15% per 100 ms until the mean commit latency exceeds 1.6 times a baseline, then falls 15%. A fixed rate was not built.
Factors of 1.5 and 1.8 could not be told apart on the busy machine.

On one shared disk the p99 ratio was 8 and 14 on an idle machine (60 beside other disk load), while repair took only 9 to 15% of the spare
bandwidth. In a run that printed each second, p99 was 12 to 43 ms against 9 to 23 ms before, so the ratio comes from a few stalls and not from
the steady rate. A controller on the mean cannot see those. Their cause was not found. Candidates, none tested:

- the measured interval includes the epoch changes that admit and promote the server;
- the receiver sits at its 400 MiB memory limit, since each chunk size has its own buffer pool;
- the virtual disk stalls after the burst that writes the deficit.

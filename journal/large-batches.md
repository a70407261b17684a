# Forwarding a large batch whole or in pieces

## Problem

The middle member received and verified a whole batch before it forwarded it. An 8 MiB blob took about 30 ms, and at one per second
it set the p99 of the small appends behind it: 26 to 33 ms, against a target of 20.

## Decision

The middle member forwards a batch of more than 512 KiB in pieces of 256 KiB while it arrives. It keeps the last piece until it has
verified and accepted the batch, so the tail never holds a batch that its predecessor refused. The pieces are the bytes of one ordinary
frame, so the wire format is unchanged. If the stream from the head ends in mid-batch, the stream to the tail is closed too, and both
resume at a batch boundary. Two thirds of the simulation's seeds use pieces of 3 or 32 KiB.

Medians of 3 alternating runs on an idle VM. The prototypes in this file were not kept.

| | Whole | In pieces |
| --- | --- | --- |
| One 8 MiB append, p50 | 28.5 ms | 23.0 ms |
| Open loop with one such blob per second, small p99 and p99.9 | 26.0 and 40.7 ms | 18.5 and 32.1 ms |
| Mixed on tmpfs, thousands/s | 65.0 (64.3–65.6) | 66.1 (65.7–66.9) |

## What failed

- **Pieces for ordinary batches** (96 KiB, above 128 KiB): 4 KiB fell from 77,000 to 72,900/s, and mixed on tmpfs from 70,300 to
  57,000/s. Each piece costs a wake-up, which takes about as long as sending it.
- An earlier prototype (the switch `PIECE`) showed the same gain, 25.5 against 30.8 ms, and was set aside with the guess
  that only splitting a blob over several batches could reach 20 ms. Pieces and [huge pages](huge-pages.md) reach 12 ms without a format change.

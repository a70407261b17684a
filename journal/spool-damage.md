# What a spool does with damage, a full disk and a long backlog

**Problem.** Testers, who were models, broke the spool of v0.6 in four ways: [a frame was stored twice](bugs/suspect-spool-damage-repeats-acknowledged-frame.md),
[one bit blocked every frame](bugs/public-spool-bit-flip-blocks-intact-frames.md), [a full disk never drained](bugs/suspect-full-spool-disk-never-drains.md), and
[a backlog took memory without limit](bugs/frames-spool-backlog-exceeds-window.md). Version 2 of the format and one task, the loader, fix all four.

## Damage or a torn end

| Option | Result |
| --- | --- |
| A later header states the synced length (v0.6) | The last sync has no later header |
| Take every complete part for synced | Safe, but an ordinary power loss would give up frames that the producer can repeat. It is the rule only where marks are missing: in a spool of v0.6, or if they are damaged |
| Write the evidence in the same sync as the frames | A power loss can keep the evidence and drop the frames, with the same result |
| Ask the cluster which frames it has | A spool must open during an outage, and an instrument's token may not read |
| Evidence in the segment | It vanishes with a truncated or deleted segment |
| **A file of marks, synced after the frames and before they are sent** | Chosen. It costs a second sync for each batch of frames |

The file has one copy of each record. If that is invalid, the segments are intact, unless two faults coincide: with no segment, or fewer frames than were stored, the start then fails. It also has the count of stored frames, which is written before
each acknowledgment and not synced. So damage to a stored frame is silent, except after a power loss, when the error may name a frame that the cluster has.

A part's header now has its request ID and frame number, so the parts after an invalid header stay usable, also after an invalid header of the segment.

## After damage to a frame that may be stored nowhere

| Option | Result |
| --- | --- |
| Fail at the damaged frame, and go on in the next run | Each damaged frame needs a run, and intact frames stay on a disk that has shown damage |
| Warn, and acknowledge the later frames | An acknowledgment covers every earlier frame (R29). Python's `flush` would report a false success |
| Send the rest as a new writer | A reader would get a gap without an error, and would get twice the frames that were sent before the crash |
| **Send every intact frame, acknowledge none after the damage, and fail once** | Chosen. Later parts state a receipt for the damaged ones, so a reader that lacks those fails or [skips them](skipping-lost-frames.md), and one that has them notices nothing |

The loader verifies payloads in order, before they are sent. With the concurrent reads of v0.6, the parts after a damaged one could already have been sent without that statement.

## A copy of a spool in use

A backup reads the marks and the segments at different moments, so the marks [named frames that the copy lacked](bugs/fixstreams-live-copy-of-spool-reports-false-loss.md). Those are the same bytes as a truncated segment.

| Option | Result |
| --- | --- |
| A name that sorts first | It covers only sorted copies, and segments that are deleted meanwhile then look lost |
| Take every short segment for a copy | After a truncation, `next frame` would go back |
| Evidence in the segment's header | `tar` takes the size before it reads the header |
| The ctime of the lock file as an identity | Written first. A recursive `chown` at each start, as of a container's volume, would make every spool a copy |
| **The inode and creation time of the marks as an identity** | Chosen. If the marks state another, the spool has the whole frames of its segments, as in v0.6 |

A copy of a spool in use is only shorter than its marks. So those [still hold](bugs/fixlate-damaged-spool-copy-repeats-frame.md) if the newest segment has an invalid header, or if every marked frame is stored.
The first start rewrites the identity, so only that one takes a truncation for the copy's end. A segment that the writer deleted between two copied ones still reports a loss.
[A copy over the existing files](bugs/fixlate-spool-restored-in-place-reports-false-loss.md) keeps the identity, and needs other evidence.

## A full disk

Blocking as at `--spool-size` would be simplest, but the manual promises `no space`. So the writer waits while parts get receipts, and fails after a timeout without one. If only the
newest segment is left, and no new one fits, it is truncated once the marks say that its frames are acknowledged. A segment of v0.6 may have no marks, so its header is overwritten with the position first.
If the disk fills inside a frame, [its pieces move](bugs/clients-small-spool-disk-ends-stream.md) over the acknowledged frames.

## Cost

Three alternating runs on a loaded, shared machine whose disk syncs quickly, so they are only an indication.

| Case | v0.6 | Version 2 |
| --- | --- | --- |
| Frames of 1 MiB, MB/s | 303, 342, 303 | 328, 305, 337 |
| Frames of 4 KiB, MB/s | 272, 60, 226 | 207, 220, 241 |
| One frame's acknowledgment, median in ms | 0.97, 0.88, 0.85 | 0.89, 1.13, 0.96 |

## Limits

- An I/O error of a read [counts as damage](bugs/clients-spool-read-error-blocks-intact-frames.md) only if it repeats while the disk takes writes. In a spool of v0.6 it still fails the stream.
- An invalid header in a segment of v0.6 still fails the start, since the later parts have no numbers. In its last sync, it still passes for a torn end.
- The marks are overwritten in place. A copy-on-write filesystem that is completely full may refuse that. That was not tested.

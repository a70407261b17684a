# Reads while the tail is stalled

## Problem

A pause of 2 s causes no epoch change, so every read of the tail's chain waited for it: p99.9 was 1,998 ms in `pause-flapping reads`.

## Options

| Option | Result |
| --- | --- |
| Remove a paused tail sooner | Not built. Each pause would cost three epochs and a repair. |
| Every member answers everything, after asking the tail for its watermark | Not built. It needs the tail. |
| Any member returns its visible bytes | Wrong. A repairing member behind the tail commits first, and the tail then denies bytes that a client has read. |
| The members before the tail return their visible bytes | Chosen. |

The watermark passes these members after the tail and before the receipt. So they have every acknowledged blob, and nothing that the
tail lacks. They may lack what the tail has already returned, so they report no absence, size or listing. They answer all of that with
`wrong epoch`, as servers of the first release answer every read, so no message changed.

The client asks them only when the tail has not answered a probe, and keeps its attempt at the tail. It takes only a success from them.

With that, p99.9 was 74, 76 and 84 ms in three runs of 40 s on an idle machine, and the slowest read took 178 ms. At a load average above 200 it was 376 ms.

While one member is paused, the confirmation needs the registry and the third server. With the registry down too, reads wait.

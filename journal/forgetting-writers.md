# A position that does not grow with the writers of the past

**Problem.** A position had an entry for each stream writer, and each run of `stream` is one. After about 1,270, [a server refused its own HTTP position](bugs/growth-http-position-is-not-resumable.md).
A follower also kept that position in memory, and wrote all of it each second.

An entry does three jobs: it recognizes a late copy, which a restored spool can send at any time; it lets an idle writer continue; and it lets a spool's next run start.

| Option | Result |
| --- | --- |
| A higher limit for the URL, or shorter IDs | A constant factor |
| Forget a writer that has ended | Nothing proves an end. A successor does not, since a copy of the spool sends the parts again |
| A time in the writer's ID, so that a new writer needs no lookup | An ID has 64 random bits. With 32 of them for the time, 1,500 writers in one second collide with a chance of 1 in 4,000. Not built |
| List the forgotten parts only when an unknown writer appears | Every new writer is unknown, so it saves little, and it would stop a live follower for the listing |
| **Forget the least recently used writers, and list the position's parts at each resume** | Chosen. Blobs already work so |

The position keeps the ranges of all processed chunks, so a listing of those gives back exactly the forgotten parts. The reader sorts them by writer, in a temporary file if there are many.
A writer with an omission, or with some frames of a part, is kept, since no listing shows that.

## After a loss

A lost chunk has no request ID, so its late copy would pass for a new frame, as in [repeat-1](bugs/repeat-1.md). The position therefore counts the forgotten parts, and a resume that finds fewer fails with `data lost`, also with `--allow-incomplete`.
A restore loses the newest parts, whose writers are the kept ones. A refusal needs a loss that reaches beyond the last half of the limit.

That refusal and the listing are costs that a large position file did not have. So the limit is 8,192 writers, and 512 only for a gateway, whose position must fit into 32 KiB.

## Results

- 1,500 writers gave an HTTP position of 14,236 bytes, which resumed.
- With a limit of one writer, 150 seeds of the simulation's streams ran as a check of the listing under faults.
- A late copy of a part whose writer the running follower's position has forgotten leaves a hole in the ranges. The next resume closes it.

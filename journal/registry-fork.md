# Recovery from a forked history

## Problem

Roll the registry back past epoch 2, and start only the server that missed epoch 2. It forms its own read-only epoch 2, and answered
`invalid_argument` for receipts of the real one. When the other servers returned, all three halted, and `rebuild-registry` refused.

## What a branch can hold

A receipt needs an epoch with at least 2 members, all of which have stored it. Two pairs of 3 servers intersect, and a server stores one
projection per number. So at most one branch has receipts, unless a server was also replaced or lost its disks.

## Options

None was prototyped except the last.

| Option | Why not |
| --- | --- |
| A lone survivor waits for a second server | It gives up the reads of R13 in every ordinary outage |
| The longest history wins | Each restart of the lone server adds an epoch, so the branch without receipts can be the longer one |
| The branch with log bytes wins | A head writes before the others have stored the epoch, and a retry gets a receipt in an epoch whose own log is empty |
| Servers resolve the fork themselves | The wrong epoch is in the registry, whose entries are write-once, and a server cannot know that it has heard all branches |
| Merge two branches with receipts | Both may have written one range or created one object name. No merge keeps both receipts true |
| **The rebuild keeps the branch that may have receipts** | Chosen. It already seals and hears every server |

An epoch may have receipts if it is writable and no heard member lacks it, or if a watermark or a seal shows a commit. The second test covers
a member that forgot the epoch with its disks. If two branches qualify, the command refuses before it changes anything.

Three details follow from the rest of the system:

- A client ignores a projection whose number is not above its cached one. The rebuild pads the kept history with epochs that name no
  process, up to the length of the longest discarded one.
- A server replaces its branch in one step. If it only truncated it, it could adopt the same branch again from a peer.
- A halt ends only after every branch is replaced, because a heartbeat with a discarded epoch halts its receiver.

Only projections are deleted, never logs. A server refuses to discard an epoch in which it has seen a commit.

## The answer for an unknown epoch

Always answering `unavailable` would make a mistyped name wait for the timeout. An epoch with 3 members intersects every pair, so it knows every
epoch with receipts. Only such an epoch answers `invalid_argument`.

## Wrong guess

I expected the lone server to serve the receipts from before the backup. It was killed before it had recorded their commit, so they lay above
its provisional seal and were `unavailable`, as R13 requires.

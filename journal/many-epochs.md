# Many epochs

## Problem

A proof of absence asked the store about the log of every epoch, twice, and the repair deficit did the same. Keyed appends fell from 10,000/s in
epoch 1 to 400/s in epoch 3,000. Weekly rolling restarts alone reach about 5,000 epochs in ten years.

## Decision

A finally sealed log that the store covers stays covered until the store loses something. The store counts such regressions, and
`epoch.CoverageCache` keeps the epochs that were not settled at the current count. A proof examines only those, normally just the live one.
Any regression, on any log, causes one full pass. That includes each archived pack, which is minutes apart.

One "complete through epoch N" number would be smaller, but a single lost range in an early epoch would pin it for ever.

The cache is tied to an epoch's checksum, not its number, because a registry rebuild can replace the end of a history.

## Still linear in the epochs

Start-up reads every projection file, an epoch change copies the history's two slices, and the archiver looks at every log ten times a second.

# trial-10: restored segments under a truncated pack are not read

Open, apart from its wrong answer.

- **Found by:** a model acting as a tester.
- **How it showed:** Every copy of a pack was truncated, and a backup had intact segments of the first half of its range. After their restore, their blobs stayed `unavailable`.
  If the catalogs were lost too, `--waive-proof` made an object in them absent.
- **Cause:** The pack's extent covers the whole range, so recovery adopts no segment there. A pack is rebuilt or unpacked only if the metadata of all its batches is available.
- **Fix of the wrong answer:** `declare-lost range` refuses while a segment, other than that of an incomplete restore, has an intact batch with records in the range of a partial pack. It names the file.
  `TestR14LossIsNotListedWhileAPartialPackHidesAnIntactSegment` checks that.
- **Remainder:** The blobs stay unreadable, as `TestRestoredSegmentUnderATruncatedPackIsRead` shows with `-open-bugs`. A segment that is restored after the waiver does not end it.
  A fix needs extents that overlap, or a pack that gives up a part of its range.

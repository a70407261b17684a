# client-1: `read` wrote part of a range that was not wholly written

- **Found by** a model acting as a tester. A range of 2 MiB across offset 16 MiB gave exit code 4 and 1.7 MB of output.
- **Cause.** `ReadTo` skipped its check for a range that fits one piece, but a piece also ends at each multiple of 16 MiB.
- **Fix.** `ReadTo` and the stream share `selectPieceLength`, so every range of several requests is checked first. `GET /v1/files/` uses `ReadTo`.
- **Test.** `TestReadToWritesNothingOfAShortRangeWithAHoleAfterAStripe`.
- **Cost.** One more round trip for a short range that crosses such a multiple.

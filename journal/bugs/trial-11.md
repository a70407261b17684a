# trial-11: a waiver made names absent that the catalogs had known

- **Found by:** the author of the waivers, and a model acting as a tester. 2f5e6884 made every waived name absent.
- **How it showed:** A segment and its index were deleted on every server. After `declare-lost range --waive-proof`, `get` was `not_found`, and the name took other bytes.
  A deleted pack did the same if it was partial or had leftover batches.
- **Cause:** The declaration rebuilds the catalogs, and a rebuild drops every row that no file reproduces, also those of other extents.
- **Fix:** Before the store discards a working catalog, it saves the names, keys and request IDs of those rows in the file `names`. The servers exchange them, a waiver's second digest covers them, and no waiver applies to them.
- **Test:** `TestR8NamesOfASegmentThatIsGoneWithItsIndexStayTaken` and the others of its file. The model test had asked the catalogs only after the waiver. It now remembers what they knew, and also runs on segments.
- **Cost:** Such a rebuild reads each index twice. The names stay in RAM until their range is restored. Neither was measured.

# A server's clock decided whether a site could be restored

- **Found by:** a model, acting as a tester.
- **How it showed:** A server's clock was a day ahead when it proposed a chain's last epoch. The restore refused every new authority for a day. With a clock that was behind, it accepted the old one.
- **Cause:** The restore compared the authority's creation time with the epoch's time.
- **Fix:** Each agent records the fingerprints of the authorities that it trusts, and the restore refuses those.
- **Test:** `TestR28SiteNeedsAnotherAuthorityWhateverTheClocksSay`.
- **Cost:** A new kind of object, which v0.6 skips. For a generation that only agents of v0.6 have written, the clocks still decide.

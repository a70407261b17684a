# status-5: the status page called the padded log "Stored, one copy"

- **Found by:** a model acting as a tester.
- **How it showed:** It showed 82 MB where the usage page showed 41 MB under the same words.
- **Cause:** The number is the length of the log, with headers and padding.
- **Fix:** The page names it as that. The number is unchanged, so the first script, which compared it with the content, no longer applies.
- **Test:** `TestValuesOfSilentChainAreUnknown` checks the label.
- **Cost:** None.
- **Failed attempts:** None.

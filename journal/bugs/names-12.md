# names-12: a filter hid the truncation of the usage

- **Found by** a model acting as a tester. `usage INSTRUMENT` omitted a stored instrument without a warning.
- **Cause.** The flag was on the top-level prefix's entry, which filters and scopes removed.
- **Fix.** `Usage.TruncatedPrefixes` lists those prefixes. A query keeps the ones that it and the scopes overlap.
- **Test.** `TestFilteredResultReportsTruncation`.
- **Cost.** One optional JSON field.

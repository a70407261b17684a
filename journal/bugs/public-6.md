# public-6: a write in the future hid a silent instrument

- **Found by** a model acting as a tester. After one append with a clock a year ahead, `--silent-for` omitted the instrument.
- **Cause.** The table keeps the highest time, and the query took a negative age for a recent write.
- **Fix.** A time over 5 s in the future makes the silence "unknown", and `--silent-for` lists the name.
- **Test.** `TestWriteInTheFutureDoesNotHideSilence`.
- **Cost.** Until that time the name is listed even if it writes. Afterwards its silence counts from that time.

Rejected: keeping the time of the last record in log order. Chains have no common order, and logs are counted in any.

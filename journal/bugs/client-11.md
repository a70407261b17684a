# client-11: errors lacked their documented code or cause

- **Found by** a model acting as a tester. `Close` gave `ErrOverloaded`, some canceled calls did not match `context.Canceled`, a missing `$TMPDIR` gave no `*Error`, and a suspended follower timed out.
- **Cause.** Each path rebuilt the error without its cause or code. The follower's pause had a deadline.
- **Fix.** `classifyFailure` and `reportAmbiguity` keep the cause, `Close` always gives `ErrUnavailable`, iterators add a code, and the pause has no deadline. `ResumeFrom(nil)`, which panicked, is the start. See also connector-8.
- **Test.** `TestStoppedCallsKeepTheirCause` and `TestTemporaryFileFailureHasACode` in client. Only the script covers the suspension.
- **Cost.** `cat` without a usable `$TMPDIR` exits with 11 instead of 1. A suspension during a request still counts against its timeout.
- **Failed attempts.** None.

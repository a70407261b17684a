# status-8: a stopped chain of weight 0 was not called unreadable

- **Found by** a model acting as a tester. `status` named only the slots that it had handed over.
- **Cause.** That text replaced the one about its data.
- **Fix.** It states both.
- **Test.** `TestStoppedEarlierOwnerIsCalledUnreadable` in internal/monitoring/health.
- **Cost.** None.
- **Failed attempts.** None.

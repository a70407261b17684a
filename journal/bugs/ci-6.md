# ci-6: a test's replica notified a signal before the test unsubscribed it

- **Found by:** CI, which refused a submission for it.
- **How it showed:** `TestUnsubscribeEndsOnlyItsNotifications` failed in 14 of 100,000 runs, and in 17 of 20,000 with the race detector.
- **Cause:** A fault of the test. Its replica reaches no successor, and notifies the subscribers of each failed connection. The first could fall between `Subscribe` and `Unsubscribe`.
- **Fix:** The test seals the replica and waits for its tasks before it subscribes. Only the test's own call now notifies the remaining signal, so it is stricter.
- **Test:** That test. It passed 500,000 runs, and 100,000 with the detector. It fails if `Unsubscribe` removes no signal or every signal, or if `NotifySubscribers` does nothing.
- **Cost:** None.
- **Failed attempts:** None.

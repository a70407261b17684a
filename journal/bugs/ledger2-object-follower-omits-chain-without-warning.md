# An object follower that started in an outage gave no warning

- **Found by:** a model acting as a tester, in 5 of 5 followers.
- **How it showed:** It printed the other chains' objects, so the list looked current for the whole outage.
- **Cause:** Only a failed request reported an outage, and none is sent while the chain's epoch is unknown.
- **Fix:** An unknown epoch counts as an outage too. The time since the last response would not do, since a healthy server holds a request for 20 s.
- **Test:** `TestSubscriptionThatStartsInAnOutageWarns`.
- **Cost:** None.

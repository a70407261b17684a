# A follower that started in an outage exited

- **Found by:** a model acting as a tester, in 8 of 12 followers.
- **How it showed:** `cat --follow` exited with 11 if the failed chain owned the prefix's slot or had a file of its position.
- **Cause:** The check of the prefix and the listing of the position were not repeated.
- **Fix:** Once the client has a map, both are repeated like every other request, with a new scanner and merger.
- **Test:** `TestFollowerThatStartsInAnOutageWaits`.
- **Cost:** None.

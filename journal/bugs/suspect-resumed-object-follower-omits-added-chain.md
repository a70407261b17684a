# A resumed follower omitted the objects of an added chain

- **Found by:** a model acting as a tester, in 6 to 9 of 60 followers in each of 4 runs.
- **How it showed:** A follower that got an old map from a server that was cut off watched only the old chain, without a warning.
- **Cause:** It relied on a listing to get the new map, and a cursor in the current epoch needs none. The one refresh that a newer projection starts accepted the stale server's answer.
- **Fix:** Before it watches an epoch, a subscription waits for the map that this epoch names, under the rule of a listing.
- **Test:** `TestSubscriptionWaitsForTheMapThatAnEpochNames`.
- **Cost:** None with a current map.

# A watcher kept every omitted object in memory

- **Found by:** a model acting as a tester.
- **How it showed:** While the consumer worked on one marker, the child grew by 135 MB for 150,000 omitted objects.
- **Cause:** Each had an item that waited for the confirmation of the marker. Those have no bytes, so no full pipe stopped them.
- **Fix:** Items of one chain that end at the same offset replace each other. The same run grows by 3.5 MB. Blocking at a limit was rejected: a consumer that confirms several lines at once would wait for ever.
- **Test:** `TestOmittedObjectsTakeOneItemPerChain`.
- **Cost:** The Go client has one more method, `ObjectEventID.Chain`.

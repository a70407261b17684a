# A restore panicked on a mirror that v0.6 had disabled

- **Found by:** a model, acting as a tester.
- **How it showed:** Every `mirror restore --site` ended with a nil pointer dereference.
- **Cause:** An agent of v0.6 stores the map that has no mirror, and the plan took the generation's number from that map.
- **Fix:** It takes the number of the generation that it has inspected.
- **Test:** `TestSiteIsRestoredFromAMapWithoutAMirror`.

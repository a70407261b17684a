# link-1: `sync` added files to a finished run whose earlier marker had other bytes

- **Found by:** a model acting as a tester. The fix of [stream-3](stream-3.md) extended it from literal to wildcard markers.
- **How it showed:** Two runs had an `RTAComplete.txt` with equal modification times and other bytes. A `sync` of the second with another `--marker` exited with 5, but had added its files to the first.
- **Cause:** `checkEarlierMarker` compared only the modification time.
- **Fix:** It compares the bytes first, as `checkMarkers` does. With other bytes the pass could never store its marker.
- **Test:** `TestSync/earlier_marker,_other_bytes` in test/cli. It fails without the fix. The tester's script passed with both kinds of marker.
- **Cost:** One more comparison of that file. Equal bytes and times still merge ([upload-6](upload-6.md)).
- **Failed attempts:** None.

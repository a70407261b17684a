# client-6: `ErrNoSpace` although an empty chain existed

- **Found by** a model acting as a tester. A long-lived client failed once after `add-chain`, and for up to a minute after `set-weight`.
- **Cause.** The chains were ranked once, from the cached map, and a refusal by all of them was final.
- **Fix.** `callChainWithSpace` then fetches the map from a sample of servers, and goes on with the chains of its ranking that it has not tried. Appends, reservations, the blobs of objects and forwards of keys use it. A pinned append moves only if no attempt of it can be stored.
- **Test.** `TestNoSpaceNeedsTheCurrentMap`, `TestAppendFindsAChainThatWasAddedWhileItsClientWasIdle`.
- **Cost.** Each `no_space` costs a topology request to up to 16 servers, and waits for the silent ones among them.

Unchanged: a client that gets no refusal learns a new weight or chain by its periodic refresh, within 75 s.

# public-3: a registry node joined another cluster's registry

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** Without TLS, a node that found another registry at a peer's address removed that registry's member of its own name, and deleted its data.
- **Cause:** A probe accepted any etcd. Servers did too: they took its empty answers, and could commit an epoch there.
- **Fix:** Without TLS, a peer counts only if it has the etcd cluster ID of this node's data, or its `--peers` list this node's address. For a peer that does not send that list, its membership decides (`checkSameRegistry`). A server takes an empty answer from a new etcd cluster ID only if half of its endpoints agree. Once it has seen a map, its transactions require one.
- **Test:** `TestAnotherRegistryAtTheAddressOfANodeIsIgnored`.
- **Cost:** Without TLS, an empty node at a new address waits until a node of the quorum has the new `--peers`.
- **Failed attempts:** None.

# record-7: after a rollback of the registry, a lagging server that starts first halts its chain

Open. `rebuild-registry` ends the halt, and loses no receipt.

- **Found by:** a model acting as a tester, on 785233b.
- **Cause:** The lagging server commits a one-member epoch under a number that the others have used. It cannot distinguish that from being the last survivor.
- **Designs, neither built:**
  - Refuse one-member epochs after a restart. The last intact server could then serve no read without an operator.
  - Discard a branch of one-member epochs automatically. That branch is in the registry, so entries would no longer be write-once.
    The replacement must also outnumber a proposal in flight, and a halt may end only once the peer that caused it has changed its history.

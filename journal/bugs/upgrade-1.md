# upgrade-1: an old `rebuild-registry` undoes every compacted revocation

- **Found by** a model acting as a tester: the b6cd9d4 command rebuilt the registry of upgraded servers, and a revoked token worked again.
- **Cause.** A rebuild writes to the registry directly, past `ValidateSuccessor`, and an old command drops the map's fields that it does not know.
- **Fix.** Every release freezes the servers before it writes. `FreezeRequest` now states the command's map format, and a server refuses one below that of its map.
  `ValidateSuccessor` also refuses a map that lacks a recent revocation.
- **Tests.** `TestEarlierReleaseCannotUndoRevocations` in test/security, and `TestValidateSuccessor`. The script exits with 0.
- **Cost.** The 785233b command states no format either, so it cannot rebuild upgraded servers whose map has revocation lists or handovers.
- **Not done.** Servers still install a newer map with fewer revocations. Refusing it would leave them without any later map, and no command can now write one.

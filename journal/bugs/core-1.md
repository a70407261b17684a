# core-1: a recipient learned of a handover only from the registry

- **Found by** a model acting as a tester. The recipient was cut off from the registry, and requests for its new slots failed.
- **Cause.** Nothing passed the map between chains, so the two chains referred clients to each other.
- **Fix.** A server that refers a client to a slot's owner also asks that chain for a newer map.
- **Test.** `TestReferralsShareOneFetchOfTheOwnersMap`.
- **Cost.** While it refers clients, a server sends each server of that chain up to two small requests per second.

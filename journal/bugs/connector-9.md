# connector-9: With dozens of silent endpoints, commands timed out

Found by a model acting as a tester, with 59 silent endpoints and a working one.

**Cause.** The discovery had two connections, and waited 1 s for each silent endpoint.

**Fix.** After 3 s without an answer, a poller asks all servers within about 5 s, and may open four more connections each second, up to 32.

**Test.** `TestDiscoveryFindsOneWorkingEndpointAmongManySilentOnes`. All 16 appends of the script succeeded.

**Cost.** A client that gets no answer from any server holds up to 32 connections for its discovery.

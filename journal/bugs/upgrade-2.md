# upgrade-2: an old server accepts every later revoked token

- **Found by** a model acting as a tester: a 40110fd server paused while the map's format rose, and its HTTP port then served a revoked token indefinitely.
- **Cause.** It cannot decode later maps, and upgraded servers served its gateway as any member.
- **Fix.** With TLS, a server refuses reads and writes from a member that cannot decode its map. This release states its format in a hello on each connection.
  An earlier one does not, so the server asks the status of the server in the caller's certificate, once per connection. The same check refuses the heartbeats
  of a b6cd9d4 server while the map has format 2, so it stays out of its chain.
- **Rejected.** Raising the format only when every server answers would let one dead server block handovers, and would not cover a downgrade.
- **Test.** `TestEarlierReleaseCannotUndoRevocations` in test/security. The script exits with 0. With real binaries and a map of format 2,
  a b6cd9d4 server stayed out of its chain, and 40110fd and 785233b rejoined and relayed reads.
- **Cost.** One frame on each connection between servers. Once the map has format 2 or 3, the gateway of an earlier release needs to be in the map, and reachable from the servers that it calls.
- **Remains.** The old server still answers such a token's requests for its own status and metrics, as
  `upgrade_old_server_shows_metrics_to_revoked_token.py` shows. No upgraded program takes part in them. `status` still says that it "rejoins by itself".

**Closed.** It needs a program from before 2f5e6884, which is [no longer supported](../release-versions.md). Its script is in commit 2f5e6884.

# Revoked tokens

## Problem

The cluster map listed every revoked ID, and the registry kept every version of the map. The registry therefore grew with the square of the
revocations: 100 MB at 3,000, and its quota near 30,000. Each request searched the list, every client downloaded it, and at 55,000 IDs the map
no longer fitted in a request. 9,000 instruments reach those numbers in a few token rotations.

## Options

Only the last was built. The others were rejected by calculation.

| Option | Verdict |
| --- | --- |
| Pack the IDs in the map, and delete old versions | 100,000 IDs are 1 MB, which every change of the map would write and every server fetch |
| Drop a revocation when its token expires | Most tokens never expire, and a server's clock would decide a safety question |
| A second numbered stream in the registry | Two revokers can interleave it with the map, and a rollback can fork it. It needs its own polling, heartbeats and recovery |
| Recent IDs in the map, the others in immutable lists named by their SHA-256 | Chosen. The map's compare-and-swap stays the only commit point. A list can come from a disk, the registry or any peer, and verifies itself |

`revoke` still edits the map, so it works in a rolling upgrade. At 512 recent IDs it asks a server to move them to a list. A server installs a map
only with all of its lists, so it never checks a token against a part of them. A connection searches once per map, not once per request.

An old server would have ignored the new field and accepted the moved tokens again. A map with lists therefore has format 2, which it refuses
from the registry, and its peers do not send it one. No compaction happens while an old server answers.

Lists are never merged: 100,000 single revocations make 195 names, or 7 KB of the map.

## Measurements

One chain and three registry nodes with TLS, on tmpfs, on a heavily loaded machine.

| Command | Three runs |
| --- | --- |
| Issue 9,000 tokens | 0.96, 0.88, 1.02 s |
| Revoke them | 0.45, 0.81, 1.38 s |

On a quieter machine, they later took 0.47, 0.52 and 0.48 s, and 0.37, 0.38 and 0.40 s. Revoking 100,000 took 1.3 to 2.0 s.
After 127,000 revocations in bulk the map had 980 bytes and 13 lists.

# A server with an unusable certificate

## Problem

A head's certificate expired. Its open connections went on carrying heartbeats, so the chain kept it, and every new client's
handshake failed. The client took that for a refusal of its own credentials and did not try another chain. The gateway turned it into 401.

## Options

| Option | Result |
| --- | --- |
| Only let clients try another chain | Not enough: reads, pinned appends and objects need this chain. |
| Reconnect the heartbeats every few seconds | Not built. It interrupts the confirmations that share the connection, and costs handshakes all the time. |
| Each server checks its own certificate every second, and a peer makes one handshake per new certificate | Chosen. |

The server's own check finds expiry and a wrong host name, and reports a failure in its heartbeat, which older peers also
understand. The peer's handshake finds what depends on the observer: a certificate that is not yet valid on its clock, or an
authority that it does not trust yet. In a run with real processes, the next epoch was committed in the second of the expiry.

A client now reports `unauthenticated` for a TLS failure only before it has a cluster map, and only if every endpoint fails that way.

## Cost

Open connections used to outlive the expiry of two certificates of a chain. That chain is now read-only until one is renewed.

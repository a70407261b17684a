# Revoking certificates

## Problem

A leaked `node.pem` gave full access until it expired, and a leaked `authority/` for 30 years. The store runs for a decade.

## Options

- A revocation list in the cluster map. Storage servers could enforce it, but etcd cannot, and neither can clients, who
  would still send their tokens to the holder of a revoked certificate. It also does nothing for a leaked authority.
- Cross-sign the new authority, so that clients keep their `ca.crt`. They would keep trusting the old certificates too.
- Reload `ca.crt` without a restart. etcd reads it once, and open connections would outlive the revocation.
- Several authorities in `ca.crt`, and two rolling restarts (chosen). One mechanism covers both leaks, changes no
  protocol, and closes the old connections. The cost is that every client loads a new `ca.crt`.

## Details

The dangerous mistake is to sign with the new key before every node trusts it. A TLS listener names the authorities that
it accepts in its certificate request, so the command reads each node's state from one handshake, without a new request
type. That needed a unique subject for each authority.

The handshake does not show the token keys. A node therefore refuses to start unless `token.pub` has one key for each
certificate in `ca.crt`; otherwise copying only `ca.crt` would have left the old tokens valid without any sign.

Each phase change is one rename or one file, so an interrupted step can be repeated. A node that does not answer is
reported but does not block a step: the deployment directory may be on a machine without a route to the nodes.

# Monitoring the registry

A registry at its quota answers reads, and each node still called itself a voter. Nothing showed it until a crash stopped a chain.

| Source of the metrics | Result |
| --- | --- |
| A metrics port on each registry node | Needs another listener and scrape job, and does not cover an external etcd |
| Each scrape lists all nodes, as `status` does | Every server would keep a connection to every node, which [the restart of a fleet](registry-restart.md) avoids |
| **Each scrape sends a linearizable read and a status request to one node** | Chosen. It uses the connection of the polls. The load was not measured |

## Alerts that resolved too early

`ChainUnavailable` remembered a chain through a range of 1 h, so it resolved after an hour of outage. A longer range only moves that limit, and
costs more per evaluation. A recording rule that reads its own output has no limit. It ends when the scrape job is removed.

`CertificateExpiring` had the same mistake: scrapes fail when the certificate expires, which resolved the alert. The other alerts also end with
their series, but their state is then unknown, and another alert fires.

## Proxies

etcd's peer transport always uses `http.ProxyFromEnvironment` and has no option for it, so a registry node sets `NO_PROXY=*` in its own
environment. The gRPC client and the probes have their own dialers, and never used a proxy. Tests on loopback missed the fault because Go exempts
loopback addresses and `localhost`. It does not exempt `LOCALHOST`, which the test uses.

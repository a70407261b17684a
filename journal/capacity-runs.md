# Capacity of one server, and an aged cluster

These runs are from releases before v0.6, and were not repeated. [Capacity](../docs/capacity.md) states their conclusions.

## One server

```sh
go test -tags long ./test/disk -run TestCapacity -v -timeout 20m -capacity-blobs 100000000   # needs 17 GB and strace
```

It restarts a tail with 16-byte blobs in 1,000,000 files and 1,000 epochs. These are [6 restarts](storage-index.md#capacity-runs) on a busy 32-core AMD EPYC VM, before v0.2.

| | 10 million blobs | 100 million blobs |
| --- | --- | --- |
| Start to first answer, median | 243 ms | 257 ms |
| Start to full membership, median | 2.40 s | 2.44 s |
| Peak memory | 227 MiB | 236 MiB |
| Open descriptors | 327 | 329 |
| Read calls per cold blob | 3.0 | 3.0 |

## After ten years

[`agebench`](../benchmarks/README.md#an-aged-cluster) compares a new cluster with one that has 20,000 epochs per chain, 100,000 revocations and a full first chain.
These are medians of 3 rounds, on tmpfs and a shared machine.

| Work | Aged / new |
| --- | --- |
| Append, `put`, `get`, listings, `cat`, `status`, epoch change, fail-over, rejoining | At most 1.2 |
| Keyed append; lookup of an absent name | 1.3; 1.5. They ask each [earlier owner](../docs/runbook.md#names-and-keys-of-a-full-chain) |
| Start-up | 258 / 120 ms |
| Memory under load; at rest | 353 / 314 MiB; 103 / 46 MiB |

With four earlier owners a keyed append [takes twice as long](slot-handover.md#speed).

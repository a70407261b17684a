# Large blobs: the cost per byte

In progress. `benchmarks/bytebench` measures each pass over a blob's bytes.

## Several connections to a head

One connection carried 820 MB/s with TLS. Four raised one stream on 4 chains from 2.17 and 2.23 to 2.49 and 2.50 GB/s.

# The S3 interface

## Problem

Analysts' tools could read over HTTP only with exact recipes, and could not write. `aws s3 ls` got 400. With fsspec's own HTTP filesystem a directory
with a space did not list and zarr returned percent-encoded names, and rclone's `http` backend omitted directories behind a path prefix. Those are faults
of scraping HTML. The recipes of `docs/tools.md` avoid them, and now also run behind a path prefix. Everything else uses S3.

## Libraries

I considered these from what I know of them, and built none.

| Option | Why not |
| --- | --- |
| A server framework (gofakes3, versitygw) | It owns the listener, the errors and the body. Admission, "only proven absence is 404", aborts and `NotImplemented` for unknown input would all be patches to it |
| Recompute the signature with the AWS SDK's signer | A signer chooses the signed headers and the payload hash. A verifier must take the client's |

The canonical request is 30 lines on `crypto/hmac`. The tests sign with minio-go, and the tools with botocore, the Go and C++ SDKs and htslib.
The HTTP and S3 interfaces share the package `frontend`.

## Credentials

SigV4 needs a secret that the server knows, but servers had only the public key of tokens.

| Option | Verdict |
| --- | --- |
| The token as the access key ID | Every presigned URL would contain it |
| A table of secrets in the registry | Issuing would need the registry, and every server a copy of the table |
| The token encrypted to the servers | Needs a shared key as well, and the ID has 400 characters |
| The token's claims as the ID, and their HMAC as the secret | Chosen. No state, and revocation by the same ID |

The price is `s3.key` on each S3 server, which can make S3 credentials, though no token. It derives from the CA key and not the token key, because
`rotate-authority --keep-tokens` is the answer to a leaked node.

## ETags

An ETag such as `HASH-1` needs no MD5 and no format change, and clients accept it. But `rclone check` then compares only sizes. So an S3 upload computes
the MD5, and stores it as the summary's tag, where a listing finds it. Only such a manifest has version 3. MD5 runs at 610 MB/s on one core, which limits
a single `PutObject`. It has its own goroutine, as has every other digest. Objects from other interfaces get the `-1` form.

## Multipart uploads

A part's bytes are blobs of the final object from the start, so completing copies nothing. Its record is a small object below `.chainstore/`.

| Option | Why not |
| --- | --- |
| Parts as objects, copied at the end | Twice the space for ever |
| Records as appends | Checking that an upload is open would list every chain for each part |
| Records below the object's name | A delimited listing would show `NAME/` |
| One record for each part number and MD5 | Uploading a part again could not replace lost blobs |

The write-once record `end` decides between an abort and a completion. I first let any unscoped token write there. An `append` token could then
forge a part of one byte of an existing object, and learn it from the checksum in an error. The directory now needs an admin.

Every object has the SHA-256 of its content, on which equality, `compare` and restoring rely. It cannot be combined from the parts.

| Option | Verdict |
| --- | --- |
| No SHA-256 for these objects | Fastest, but most large S3 objects would have the limits of version 1 |
| Read all parts back at the end | Upload and hash run in sequence |
| Read them back in order during the upload | Chosen. It is a cache in one server, and the completing server hashes what that lacks |

## Directory markers

pyarrow writes `dir/` before each partition, and no name may end in a slash. Acknowledging a marker without storing it would be a lie, and `dir/.marker`
would appear in every `get -r`. A marker is the object `.chainstore/directories/dir/ `, with a final space: that is the least valid segment, so markers
sort as their keys do, and a listing merges two listings. An empty bucket is a marker too.

Listing an absent bucket is `NoSuchBucket`, although a write needs none. With an empty listing, `aws s3 sync --delete` from a mistyped bucket would
empty the local directory.

## What the tools and the conformance suite found

| Finding | Consequence |
| --- | --- |
| samtools aborted every upload. It looks for `ETag: `, and `net/http` writes `Etag` | The header has S3's spelling |
| Through a proxy, boto3 and the AWS CLI stalled for 60 s. After an empty upload without `100 Continue`, botocore misreads the connection's next response | The gateway sends it for an empty body too |
| samtools 1.16 encodes `é` as `%FF%FF`, and its writer ignores `CURL_CA_BUNDLE` | Documented. The test signs its writes through a proxy that adds TLS |
| conda-forge resolved `s3fs` to 0.4.2 beside the newest boto3 | `install-tools` states a minimum |
| minio-go: MD5 and XXHASH checksums, reads by `partNumber`, `NoSuchKey` for `If-Match` on an absent key, 403 for a POST upload, and a warning in the log for each 501 | All fixed |

minio-go 7.4.1's `functional_tests.go` ran in full mode against `dev --secure --s3`, without KMS, and with Signature Version 4 also for its `V2` tests.
Before the fixes and with Version 2, 26 checks passed. Then 63 passed, 58 reported `NotImplemented`, and 21 failed: 11 delete or overwrite, 4 expect a part's
checksum in a read, 4 do not accept `NotImplemented`, and 2 expect an error for an existing bucket. S3's first region answers those with 200 too.

## Speed

`benchmarks/s3.sh` ran three times on an idle 32-core machine, the systems in turn, with minio-go as the client and one endpoint. Every large object and
every 50th small one was read back and compared.

4 KiB puts per second, all on one ext4 disk. chainstore has one chain. SeaweedFS 4.18 has 3 volume servers with `fsync`; I did not check that its replicas
sync. MinIO (2025-01-20) is one process with 2 data and 2 parity drives.

| Writers | chainstore | SeaweedFS | MinIO |
| --- | --- | --- | --- |
| 1 | 584, 659, 681 | 161, 169, 233 | 285, 242, 211 |
| 64 | 13,759, 14,963, 15,731 | 4,726, 5,074, 5,346 | 1,057, 901, 837 |
| 256 | 27,690, 28,470, 27,964 | 5,790, 6,984, 6,760 | 1,041, 862, 856 |

By medians that is 2.7, 2.9 and 4.1 times the faster peer. The target was 2.

MB/s for 2 GB on 2 chains. Parts and ranges are 8 MiB, 10 at a time, as in the AWS CLI. The Go client's read checks the SHA-256, and S3's only a CRC.

| Transfer | On disk | On tmpfs |
| --- | --- | --- |
| Go `PutObject` | 822, 1,181, 970 | 1,289, 1,270, 1,318 |
| S3 multipart upload | 277, 416, 440 | 378, 671, 661 |
| S3 `PutObject` | 238, 181, 191 | 238, 509, 513 |
| Go read | 747, 1,252, 1,260 | 1,236, 1,280, 1,271 |
| Go read without SHA-256 | 3,338, 3,170, 3,663 | 2,851, 2,944, 2,972 |
| S3 ranges | 1,394, 2,413, 2,801 | 2,235, 2,586, 2,777 |
| S3 `GetObject` | 759, 1,466, 1,861 | 1,958, 1,786, 1,866 |

Reads meet the target of 80%. Against the Go client without SHA-256, ranges reach 72% on disk and 88% on tmpfs, and one `GetObject` 44% and 63%.
**Uploads miss it**: 43% and 51% in parts, and 20% and 39% in one request. One request cannot exceed MD5's 610 MB/s, which is 47%. I did not find why it is slower on disk.
The cases run in the table's order, so the later ones write to a fuller page cache.

I had expected the hashing of parts to keep up with the upload. A log of its rounds showed 100 to 200 MB/s while parts arrived, so about 70% of it
was left for the end. As one of 11 streams it had a window of 4.4 MB, and its reads queued behind the upload's writes on shared connections.
These runs of 1.5 GB on tmpfs shared 14 cores with other work, so only the ratios to the Go client's upload mean something:

| Version | Share of the Go client, three alternating runs | MB/s for 1 GB, two runs at a lower load |
| --- | --- | --- |
| As measured above | 48%, 47%, 37% | 405, 355 |
| A window of 40 MiB, in pieces of 2 MiB | 49%, 50%, 62% | 478, 635 |
| And connections of its own (chosen) | 53%, 56%, 53% | 803, 773, against the Go client's 1,122 and 1,320 |

The last version was not measured on the idle machine. It still misses. A byte costs the gateway an MD5, a receive, a send, a second receive and a SHA-256, on at most 8
processors that also serve its chain, and the hash itself then runs at 0.8 to 1.1 GB/s. Storing no SHA-256 for these objects would remove the last two.

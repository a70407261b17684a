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

# The final figures of v0.6

Each series ran on a new, otherwise idle VM with 32 AMD EPYC cores and 128 GiB, whose tmpfs had been filled and emptied once. Cells list every run in order.
[Performance](../docs/performance.md) states the medians. [Earlier figures](earlier-figures.md) have their own file.

## Repair and rebuild, at ce54bec6

`repairbench -server-cpus 0-7/8-15/16-23`, for packs with `-pack-size 512MiB`.

| | Segments | Packs |
| --- | --- | --- |
| MB/s | 2,444; 2,378; 2,096 | 2,400; 2,350; 2,281 |
| The appends' p99 during it, ms | 10.4; 10.5; 13.7 | 22.9; 48.5; 18.5 |
| Afterwards | 11.2; 21.5; 20.2 | 15.8; 16.0; 15.4 |
| CPU on the target, s per GB | 1.74; 1.71; 1.64 | 1.67; 1.72; 1.61 |
| On its peers together | 1.44; 1.37; 1.40 | 1.75; 1.71; 1.62 |

`diskbench -data-size 16GiB -pack-size 1GiB -log-size 4GiB archive-loss` rebuilt all 8 emulated disks of a server, 17.3 GB. `verify` then found no damage.

| | Runs |
| --- | --- |
| MB/s per disk while copying | 153; 108; 145 |
| Seconds, with the server's start | 15.0; 21.1; 15.7 |
| The busiest source disk, % busy | 85; 89; 81 |
| The receiving disks, % busy | 77 to 85; 36 to 85; 74 to 81 |

In the slow run, one receiving disk was busy for three packs' time and one for a single pack's, so it probably measures an uneven division of only 16 packs.

## Emulated hard disks, at 2a16731e

`diskbench ingest` offered 7,500 mixed appends/s for 45 s, with packs of 1 GiB. `diskbench -scale 0.5 -prefixes 225 -log-size 4608MiB -duration 15s readers` read 8 GiB in packs of 2 GiB.
No append or read failed or differed, and no epoch changed. In the first run of the readers, the VM's processors waited 101 s in all for their host's.

| | Runs |
| --- | --- |
| Appends: p50; p99; longest, ms | 3.9, 3.7, 3.7; 14.7, 12.6, 11.6; 39, 48, 40 |
| A server's peak memory, MiB | 452; 448; 452 |
| One reader in Go; one `cat` process per prefix, MB/s | 212, 213, 218; 128, 120, 119 |
| 16 readers, MB/s | 886; 856; 958 |
| 256 readers, MB/s | 588; 634; 598 |
| A server's peak memory with 16; 256 readers, MiB | 576, 611, 516; 765, 789, 788 |

256 readers reach 62 to 74% of the rate of 16, which misses the earlier target of 90%. They took 3.5 to 5.4 s longer for the same data. [The earlier series](hard-disk-results.md#many-readers)
had twice the data and a difference of 2.4 to 4.6 s, from the listings at the start, so the shares are not comparable. This series was not traced.

## Files and S3, at 50be7b98

`transfers.sh` ran on tmpfs, and `sync.sh put marker` on the disk, both with 2 chains and without TLS.

| | Runs |
| --- | --- |
| `put`; `get` of 5 GB, s | 3.71, 3.77, 3.75; 3.76, 3.81, 3.76 |
| `put -r`; `get -r` of 100,000 files of 4 KiB, s | 2.82, 3.30, 2.99; 7.14, 7.85, 7.20 |
| 8 files of 250 MB: `put -r`; `sync --marker`, MB/s | 1,014, 1,020, 972; 816, 850, 777 |
| 20,000 files of 4 KiB: the same, files/s | 13,410, 21,663, 20,810; 10,308, 10,954, 10,187 |

Small files are slower than in [the earlier figures](earlier-figures.md#files-http-and-tls): 33,400 against 42,900 a second for `put -r`, and 13,900 against 21,400 for `get -r`.
v0.5 [added a request and a sync per file](release-notes.md#costs-in-speed), and a run with a marker is now read twice. The difference was not profiled.

`interfaces.sh` ran with TLS on tmpfs, in turn with MinIO as one process with 4 drives. No request was refused.

| S3 | chainstore | MinIO |
| --- | --- | --- |
| Objects of 60 MB, 1 reader, MB/s | 974; 1,046; 984 | 579; 638; 618 |
| 16 readers | 7,375; 7,348; 6,672 | 7,906; 8,489; 8,262 |
| 500 readers | 6,574; 6,803; 5,896 | 9,285; 10,530; 10,186 |
| Objects of 6 KB, 16 readers, per second | 10,275; 9,722; 9,329 | 12,240; 13,318; 13,003 |
| boto3 upload of 500 MB, MB/s | 300; 335; 311 | 311; 331; 303 |
| boto3 download | 236; 236; 228 | 250; 264; 222 |
| `find` of 800 objects with s3fs, ms | 88; 69; 80 | 131; 115; 141 |
| The same with the package's fsspec filesystem | 10; 9; 8 | |

# Large blobs: the cost per byte

**Problem.** One stream of 8 MiB frames on 4 chains reached 2.0 GB/s with TLS, against a target of 5, and one chain 1.65, against 2.

Unless stated, figures are from a quiet VM with 32 virtual cores of an AMD EPYC without AVX-512, with TLS on tmpfs. The client and all servers share it.
Rates are those of the second and third second of a run. Different series ran on different VMs, so compare only within one.

## Roofline

`benchmarks/bytebench` measures each pass, in ns of CPU per byte. The counts are for the client and three members.

| Pass | 1 task | 32 tasks | Count | Where |
| --- | --- | --- | --- | --- |
| AES-GCM | 0.23 | 0.34 | 6 | Both ends of each hop |
| CRC-64 of cached bytes | 0.09 | 0.11 | 4 | Each process once. With AVX-512 it takes 0.02 |
| Copy from memory | 0.05 | 0.28 | 5 | Into the stream's window, into the head's batch, and into `crypto/tls` on each hop |
| Copy to memory | 0.08 | 0.50 | 5 | The same two, and out of `crypto/tls` on each hop |
| Copy within the cache | 0.02 | 0.03 | 3 | Records into one write |
| TCP hop with CUBIC; with BBR, the VM's default | 0.29; 0.58 | 0.95; 1.34 | 3 | |
| tmpfs append with its later release; overwrite | 0.70; 0.27 | 2.64; 0.96 | 3 | |
| **Sum**, with CUBIC and overwrites | **4.1** | **12.2** | | |
| **Measured** | **7.6** with 6 cores busy | **11.0** with 27 | | Without archive disks |

The sum for 1 task is 6.3 with BBR and appends. That for 32 is too high, since its passes never all run at once.

Wrong guess: that 32 cores allow 6.4 ns per byte at 5 GB/s. AES-GCM, which touches no memory, is 1.46 times slower on 32 tasks, so they are worth 22 single ones; they are probably threads of 16 cores.
That allows 4.4 ns, and the measured 7.6 predicts 2.9 GB/s. Copies to and from memory are 6 times slower on 32 tasks, so memory is the second limit.

**Servers that stored only 4 KiB of each batch reached 3.05 GB/s.** That is three TLS hops and the checksums alone. So 5 GB/s needs servers on machines of their own,
where the client's 1.7 ns per byte is 8.5 cores. That was not measured.

The profile at 2.4 GB/s: receiving TLS 24%, of which the socket 10; encrypting 16%; sending 16%; the log's writes and pages 14 to 19%; checksums 6%; other copies about 7%; the scheduler 3 to 5%; the collector under 1%.

## What was kept

Three alternating rounds, each row on top of the one before, in MB/s:

| Change | One stream on 4 chains | One chain, 16 clients |
| --- | --- | --- |
| Before | 2,218; 2,218; 2,250 | |
| Four connections to each head | 2,393; 2,495; 2,525 | |
| Huge pages 32 MiB at a time (reverted) | 2,327; 2,480; 2,505 | |
| A frame's copy in chunks, on 8 tasks | 2,443; 2,496; 2,506 | 2,050; 2,051; 2,101 |
| Each piece verified when it arrives | 2,370; 2,429; 2,550 | 2,257; 2,282; 2,256 |

**Extra connections.** One connection carried 820 MB/s, and four took one stream on one chain to 2,307 (one run each). A client opens them while it exchanges 200 MB/s of large blobs with one server, the rule of the [lanes](lanes.md).
Probes use the first connection, and a receipt on any suppresses them, so a connection that lost every packet would hold its appends until their timeout. Each of several connections is therefore tested by itself.
The first version took the rate from the send window, which needs 25 MB in flight, and left reads out. Measuring the rate changed no follower's p99, and `cat` from 1,786 to 1,965 MB/s in one run.
Pipelining one connection over several tasks was not built: encryption and its two copies would still run on one.

**The copy into the window** waited for the slowest of 4 fixed parts, and so kept the window from filling. The gain in rate is within the noise.

**Verification by piece.** A member checked a batch after its last piece, on one task and from memory. One chain is limited by latency, since its window holds four such batches.
A lane now checks the blocks inside its piece, and the last one the rest. A piece may no longer overlap another, which could otherwise replace verified bytes.

**The archiver**, in ns per byte of one store that also writes the log (`BenchmarkLiveLog`, the mean of six at once, one round):

| Change | 13.4 KB in 9,000 files | 8 MiB |
| --- | --- | --- |
| Before | 3.68 | 3.15 |
| Read, verify and encode 256 KiB at a time, not 8 MiB | 3.43 | 2.96 |
| Read the pack back without a copy | 3.39 | 2.63 |
| A first pass that reads only metadata (reverted) | 2.99 | 2.37 |

The last gained nothing on an SSD, whose segments must still enter the page cache: 2.35, 2.53 and 2.67 against 2.43, 2.28 and 2.04, on a busy machine. It would also find damage only while the pack is written.

On emulated hard disks the changes made no difference. `diskbench saturated` took 9,809 appends/s before and 9,798 after. The p99 of `no-ssd`, on a busy machine with packs of 410 MiB,
was 814 to 1,047 ms before and 755 to 1,060 after.

One stream at 252 MB/s on 2 chains and 5 busy cores, with a head or tail paused, killed or slowed: the longest frame took 116 to 445 ms, against 100 to 478 before (one run of each of the six).

## All changes together

Three alternating rounds of `streams.sh` (8 GB) and `main-figures.sh`, which include each run's start. The host was busy in the first two.

| Case | Before | After | Target |
| --- | --- | --- | --- |
| One stream on 4 chains, MB/s | 2,007; 1,973; 1,987 | 2,153; 1,985; 2,253 | 5,000: missed |
| Its p99, ms | 202; 184; 175 | **359; 267; 277** | |
| One chain, 8 MiB, archive disks, MB/s | 1,618; 1,574; 1,601 | 1,649; 1,710; 1,748 | 2,000: missed |
| Its servers' CPU per append, ms | 96; 96; 96 | 95; 95; 94 | |
| Mixed with archive disks, µs per append | 228; 227; 224 | 223; 226; 223 | 100: missed |

So the gain is 7 to 8%, less than in the middle of a run, and a saturated stream's p99 is half again as long. Its cause was not examined.
The archiver's saving hardly shows here. Beside it one chain falls from about 2,260 to 1,780 MB/s in the runs without a start, and the servers take 12.2 instead of 8.9 ns per byte.

## What failed

Single runs, with four connections, beside 2,425 to 2,496 MB/s on 4 chains and 2,009 to 2,067 on one. The commit "Add switches to measure the costs of large blobs" has them.

| Option | 4 chains | One chain | Verdict |
| --- | --- | --- | --- |
| CUBIC instead of BBR | 2,533 | 2,037 | 2% |
| 512 KiB per write instead of 128 | 2,373 | 2,074 | None |
| Wake a reader only for 512 KiB (`SO_RCVLOWAT`) | 2,425 | 2,100 | None. It would hide a slow link's progress |
| 128 KiB unsent per socket | 2,502 | | None |
| The head builds the batch around the request's body | 2,510 beside 2,520 | 2,126, 2,127 | 0 to 6%. A direct write needs alignment, so the head would have to guess the metadata's length |
| No verification on the members, as a bound | 2,456 beside 2,407 | | 2% |
| A window of 64 MiB | | 2,198, 2,173 | It doubles what a seal copies. Verification by piece gained as much |
| 8 lanes | | 2,171 | Twice the handshakes per epoch |
| With CUBIC and writes of 512 KiB, beside 2,510: parts of 1 MiB; pieces of 2 MiB; one lane | 2,345; 2,583; 2,332 | | |

Wrong guesses:

- Wake-ups and timers had 20% of the profile, but the first four options, which reduce them, gained nothing.
- With the processors saturated, only 26% of the log got huge pages, probably because each `MADV_COLLAPSE` waits for every processor. "Allocate huge pages on tmpfs 32 MiB at a time" made that 99%, and changed no rate.
  The zeroing is one more pass over memory.
- The reader of `stream`'s pipe was not its limit. With "Copy a fast producer's pipe with three tasks" and the measured rate, `cat` gave 1,556, 1,552 and 1,602 MB/s against 1,463, 1,589 and 1,570, and Python 1,884, 1,927 and 1,937 against 1,769, 1,974 and 2,041.
  `cat` reaches 2,346 MB/s into a pipe whose pages are only discarded.

Not built:

- Kernel TLS: the development kernel [has none](zero-copy.md#kernel-tls).
- A record layer that encrypts from and into the batch would save 9 of the 11 copies, but it would be this project's own TLS.
- Go 1.26's AES-GCM does not use VAES, and the CRC library uses wide multiplication only with AVX-512. The two are 25% of the profile.

## A follower's p99

At 500 frames of 1 MiB per second, the median lag is 9 to 10 ms, half of it the write. The longest lag in the first 250 ms was 34 to 57 ms, and in later intervals of that length mostly 12 to 25.
So the start sets the p99 of a run of 5 s: 31 to 41 ms. The first frames take twice as long even at a low rate, probably for the first use of each process's buffers, and the rest queue behind them.
A fixed number of processors gave 25 ms. One run of 20 s gave 20 ms, and `streams.sh` now runs that long, like the other benchmarks. The start was not made faster.

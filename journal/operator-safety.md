# Operator commands that cannot lose data by accident

## The last copy

The first rule for `declare-lost` was "refuse unless another server lacks nothing". That is not enough. If two members
come back with empty disks while the third is down, they seal the epoch provisionally at length 0 and then honestly
report 0 missing bytes, while the third holds the only copy of the whole epoch. From the outside this looks the same as
the harmless case in which all three crashed and two returned intact.

Options: warn only, which keeps the command that `status` prints working as typed; or refuse whenever a provisional
seal lists the server. It refuses, and the message names `--accept-data-loss`. A refusal without any override was
rejected too: a chain whose only complete member is destroyed could never become final.

A copy counts as complete only if the latest epoch names that process. A restarted server with an old disk can know
the latest projection and still lack the live log.

## Rebuilding the registry

Freezing stops a chain until the rebuild ends. Freezing first and then finding a silent server would turn a registry
outage, during which appends continue, into a full outage. So every check runs before the freeze, and again after it.
The map is stored last and servers ignore a registry without one, so resuming needs no state.

Naming two servers of one chain lost also needs `--accept-data-loss`: together they could have committed an epoch that
the third never saw.

Loading the first map into an emptied registry would roll the cluster map back. Asking the servers first does not work
when they are down, so `init-registry` deletes `first-map.json` once it is loaded.

## Formatting

`format-empty = true` in a generated file would turn each missing mount into a lost disk. `server --format-only` is a
separate step, and no generated file or unit can format.

`--format-only` first relied on the other disks of the server to reveal an unmounted one, and the docs warned about the
case with none. It now asks the chain and applies the last-copy rule above. Refusing for every server that was ever a
member would be simpler, but reinstalling one of three servers is safe, and a flag that is always needed protects nothing.

That check was skipped when the registry did not answer, because a first deployment formats before its registry runs.
But a site-wide power failure gives exactly that combination: no registry and unmounted disks.

| Option | Why not |
| --- | --- |
| Refuse without the registry | Breaks the documented first deployment |
| Ask the chain's servers instead | Their addresses are in the registry, and in the dangerous case they are down too |
| A one-time permit that `init` puts in the node's directory | A cluster configured with flags has none, and that directory may be read-only |

The check is deferred instead. Formatting an empty mount point destroys nothing; the loss happens when the server tells
its chain that it has all of its disks. So the format leaves a marker, and the server runs the same check before it
listens. It polls instead of exiting, since the check fails briefly while the other two servers form their first epoch.
A registry that was emptied for a rebuild looks like a new one, so an empty one defers the format too.

## Certificate and key in one file

With two files there is a moment at which a new certificate meets the old key. Our own loader can keep the previous
pair, but etcd reads both files for every handshake and has no fallback. One `node.pem` makes the replacement one rename.

## Mistakes

- Tokens had an expiry but `Principal` did not, so an open connection would have outlived its token. The server now
  checks it on each request.
- The first access test sent its requests one after another and ran into a 150 s timeout on a heavily loaded machine.
  Pipelined, the matrix of 15 callers took 27 s.
- The full-chain test expected `no_space` for every refused pinned append. One that crosses an epoch change correctly
  gets `unavailable`, because its first attempt may have been stored. The test was wrong, not the client.

# Steering by free space

## Problem

Every chain had weight 1, and clients leave a chain that answers late. On 20 chains the fastest took 3.7 times as much as the slowest. It fills first, so
the cluster loses its best chains and the rest must take the peak. Nothing let an operator spare a chain, or said that too few were left.

## Who knows the free space

| Option | Verdict |
| --- | --- |
| Heads report it in probes, and each client weighs it | Not built. A client probes only the chains that it uses, so clients would rank differently and a prefix would scatter |
| Heads publish it in the cluster map | Chosen. All clients agree, and released ones ignore the field |

Every client downloads each version of the map, so a head publishes only a change of 3 points that has lasted 5 s: about 33 versions in a chain's life.
The use is own data / (own data + free space of the fullest member), not the filesystem's figure. With that one, every chain on a shared
disk would publish at start-up, one after another, and move prefixes for nothing.

## The rule

These figures come from a model, `TestChainsFillTogetherDespiteUnevenSpeed`: 20 equal chains, of which one takes 3.7 times its share.

| Share | The cluster's use when the first chain is full | A new chain beside 20 at 90% |
| --- | --- | --- |
| Weight only | 31% (calculated) | 1 times an old one's share |
| Weight x free part, within 1/32 and 2 times the mean | 73% | 2.9 times |
| Weight x its square, same bounds | 98% | 4.1 times |
| The square, bounded after normalization | 99% | 2.1 times |

I expected the linear rule to suffice, because its feedback is negative. It is too weak: a chain that attracts k times its share loses its free space
as the k-th power of the others'. The bound matters as much. Unbounded, one new chain would get 83% of the load. With the third rule it gets 17% of
the peak, 340 MB/s, which is more than four hard disks take.

## Weight 0

Released clients refuse a whole map that has a weight of 0, so it is stored as 1e-9. They rank such a chain last, and new clients omit it.

## The warning

Each server keeps the highest 10 s rate of its chain's log for each of 8 days, in memory. `status` takes the highest of a chain's servers, so a
restart of one loses nothing, and adds the chains' peaks of one day. That overstates the peak if load moved between chains. Nobody knows a chain's limit
until it is reached, so a chain counts as the planned 100 MB/s, or the best rate that any has shown.

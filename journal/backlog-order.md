# The order of a backlog

## Problem

After a 2 s pause of all servers at 90% of their disks' bandwidth, `pause-all disks-2s` broke P5 in 3 of 11 runs, and in 2 of 2 on a busier machine. The backlog drained
as fast as the spare capacity allows. Almost no copy, probe or connection was wasted. But the slowest append took 2.4 to 3.5 times the median, and P5 allows 2 s where the median is about 1 s.

The cause is equal shares. Each client offers 28 appends a second at random times and is served 31, so its backlog is a random walk: after 20 s its deviation is 0.76 s,
and the longest of 90 is 1.9 s above the mean. Nothing gave an old backlog more than a young one, except joining more queues.

## Options

The runs shared 5 cores, three to six at once. "Late" is the slowest append that started 12 to 14 s after the pause, which decides P5.

| Rule | Runs that broke P5 | Late, s | Slowest that started after 4 to 6 s, s |
| --- | --- | --- | --- |
| Before | 2 of 2 | 2.4, 3.4 | 4.3, 5.3 |
| A head gives an eighth of its bytes to the oldest call of any client | 0 of 4 | 1.8 to 2.2 | 3.0 to 4.0 |
| That, and every further queue counts the head's latency | 2 of 6 | 1.7 to 2.9 | 3.9 to 4.8 |
| The eighth, and a window that grows with its oldest write's wait | 1 of 4 | 1.6 to 2.4 | 2.6 to 3.5 |
| **All three** | 1 of 4, by one append of 2.06 s | 1.4 to 2.1 | 3.1 to 3.3 |
| A quarter instead of an eighth | 1 of 3 | 2.0 to 2.4 | 3.2 to 3.8 |
| Four times the window's growth | 0 of 2 | 1.7, 1.9 | 3.2, 3.3 |
| That, and a head that orders only by age | 0 of 4 | 1.6 to 2.4 | 2.5 to 3.3 |
| A window of 250 ms instead of 500 | 0 of 3 | 1.0 to 1.7 | 2.6 to 3.9 |

The window of 250 ms lowered the measured capacity by about 2%, and with it the offered load, so it was rejected.

A flooding client has the oldest calls, so it gets that eighth. Large writes keep equal shares, and so do clients within 100 ms of each other.

## Wrong guesses

- **The head's order decides.** A saturated head has 0.45 s in batches and only 0.2 s in its queue, so the oldest clients saw the same 0.8 s as the others. A share mostly follows the window.
- **Persist marks cost the capacity.** They raised it by 4.5%, and the scenario offers 90% of whatever it measures.

## The limit

The scenario's measurement of the capacity ranged from 2,700 to 2,810 appends/s, because a throttled disk commits in groups of half a second. Every run that broke P5 had measured 2,777 or more, and so offered about 91%.
Its backlog then drains at 0.8 of the nominal rate, and the median is still 1.0 to 1.1 s. Such a disk alone spreads a head's latency from 0.6 to 1.4 s, which is why an order by age alone does no better.
With eight runs at once on the 5 cores, all collapsed. That was not traced.

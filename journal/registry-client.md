# The registry client

## Problem

A fail-over has 0.5 s, and includes registry calls. etcd's client uses gRPC's round-robin balancer and waits for the one
endpoint that it picked. A paused node keeps its TCP connection, so it would stall a third of all calls until their
timeout. Its reconnection backoff also grows to 120 s. (From its source; it was not benchmarked.)

## Design

One gRPC connection per endpoint, and hedged calls that start at the endpoint that answered last. An append is safe to
repeat: its transaction returns the stored value on failure, so a call recognizes its own earlier attempt. A separate
`latest` key makes `LatestNumber` a point read; a descending range with limit 1 makes etcd load the whole range.

Worst call after each fault, 12 trials each, 3 nodes on loopback:

| Fault | Follower | Leader |
| --- | --- | --- |
| SIGSTOP | 54 to 57 ms | 756 to 760 ms |
| SIGKILL | 5 to 11 ms | 655 to 1,029 ms |
| SIGTERM | 5 to 14 ms | 5 to 14 ms |

## Wrong guess: fixed delays

The first version added an attempt after 50 ms and then every 150 ms. With 333 chains on one busy 32-core machine, the
registry got a thousandth of the processors, each slow call became about a dozen requests, and it collapsed: a new cluster took
49 s, and a reopened one was not ready after 70 s. Three changes together gave 18.6 s and 19.4 s:

- the hedge delay follows the recent latency and doubles per attempt, so a slow registry gets about 3 attempts per call;
- a large local cluster runs its servers at nice 10;
- the readiness check no longer needs all 999 servers to answer the same poll.

They were not measured separately, because each trial saturates a machine that others were using.

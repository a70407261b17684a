# Event loops for small requests

## Problem

On a quiet 32-core EPYC VM, the head took 54 of the 76 µs that an append of 4 KiB cost the servers. With 4 or 6 processors instead of 16 it took 35 or 39 µs, at a lower rate.
So the rise of the CPU at saturation, whose cause had been unproven, comes from idle processors: 0.21 context switches per append instead of 0.02. The runtime also counted
6.7 s of waiting for mutexes per second.

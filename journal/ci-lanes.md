# The gate's stages run side by side

## Problem

`.ci/run` took 23 minutes on 32 cores. Its stages ran in turn, although most of them wait for timeouts, and it ended with 426 mutants.

## Options

| Option | Result |
| --- | --- |
| Start every stage at once | Not tried: tests with wall-clock limits have failed on a starved machine before |
| `nice` for the work without timeouts | Not tried. `SCHED_IDLE` has a lower weight still, and yields at once to a waking task |
| **Four lanes of 8 processors, and `SCHED_IDLE` for the rest** | Chosen |

Everything is compiled first, so no compiler competes with a lane. A failed stage does not stop the others, so one run shows every failure.
The mutants moved to `.ci/run-extended`. The long suites got the tag `long`, and CI runs them with and without the race detector as before.

## First run

It took 560 s with a warm build cache and the tools installed, beside other work at low priority.

| Lane | Stages | Seconds |
| --- | --- | --- |
| 0 | Quick tests; long tests | 132; 221 |
| 1 | Fault tests; tools | 223; 42 |
| 2 | Races | 539 |
| 3 | Races of the cluster tests and of the independent check; known bugs | 137; 80; 34 |
| Idle | Simulation and rule scripts | 391 |

The races are the longest lane: `internal/storage`, `test/cli` and `client` take about 200 s each with the detector.

## The other commands

`go test ./...` took 372 s on 2 cores with an empty build cache, where it took 29 minutes. In `.ci/run-extended`, 597 mutants took 422 s and the rolling upgrade 195 s.

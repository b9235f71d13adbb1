# CI runs every test from one pool

**The problem.** CI took 42 minutes on 32 cores, and refused two of four submissions in a row. Five phases took turns: installing (5 minutes), building (7), two rounds of tests (12 and 5) and six scenarios (13).
Those minutes were estimates, since nothing printed them. Each stage had a fixed share of the cores and sixteen threads, and five of the scenarios need only a few cores. No test, limit or seed was to be dropped or loosened, and nothing retried.

## What the tests cost

This is one run of the first pool, on a machine whose load average was 140 to 250 from other work. So the CPU is known, and the times are not.

| | tests | CPU, s |
|---|---|---|
| the simulator's seeds | 4 | 2,790 |
| end to end, on SQLite, with Synapse and the clients | 1,444 | 2,706 |
| end to end, on PostgreSQL, without the database's own CPU | 1,310 | 2,484 |
| the room engine | 967 | 1,908 |
| the stories | 286 | 927 |
| clippy and the format | | 383 |
| all the rest | 775 | 210 |

That is 190 minutes of one core. The builds and installers took 100 more, with the dependencies already built. With those, PostgreSQL and the short scenarios it is about 370, or under 12 minutes of 32 cores.
`peak-300` fills the machine for about 7. **So the floor is 18 to 19 minutes, and the goal of 14 is out of reach** unless the work shrinks.

## The design

| choice | why | what it gains by itself (estimates) |
|---|---|---|
| The installers run at once, beside both builds. | They mostly wait for downloads. | 4 minutes |
| Each test is a process, in one pool. | No stage idles while another is behind. Each test has its own time and output. | 8 minutes |
| What has a limit in seconds gets cores of its own, from half the machine. | It never needed the whole machine, only quiet cores. | 4 minutes |
| The short scenarios run after the tests, two at a time, on eight cores each. | [Beside the tests](#the-first-whole-run) one was too slow. | 3 minutes |
| The seeds and the engine's long random tests run on all cores at the lowest priority. | They have no clock, and are two fifths of the CPU. They fill what the timed tests leave. | 2 minutes |
| Each test on PostgreSQL has its own server, copied from a template. | A hundred tests at once would outgrow a shared one. `initdb` takes 0.6 s of CPU, and a copy 0.04. | 11 minutes of one core |

## What else was considered

- **cargo-nextest.** It would have to be built or downloaded first. It also counts slots, and cannot keep a test's neighbours off its cores, or start it at a low priority on all of them. The pool is some 500 lines.
- **A fixed share for each kind of test** was built first (c9c2cab2): half a core for an end-to-end test, and 0.3 for a story. The guess was that a test keeps its share busy. But the median end-to-end test takes 0.8 s of CPU and the ninth decile 4,
  and many then wait for a timer. Any fixed number either idles or starves. So the pool reads `/proc/stat` four times a second. It always runs two tests for a core, which is no more than before, and up to six while a fifth of those cores is idle.
- **Clippy at the lowest priority** was tried. It is a long chain of single crates, each of which then competed with a hundred threads, and it ended last, after 26 minutes. It now starts first, like any test.
- **All the long random tests at once.** Each starts a thread for every core, and 24 of them at the lowest priority together weigh a third of a normal thread. So three run at a time.
- **One optimized build with debug assertions,** for tests, seeds and scenarios. By estimate it saves 100 minutes of one core, or 3 of CI. It was not built. `peak-300` already saturates the machine, and would carry the assertions and the checks of overflow.
  The end-to-end tests would first have to move to a package of their own, or they would be optimized too. That move is the next thing to do, once no branch is adding tests.
- **`peak-300` beside the other tests.** Its p99 on the whole machine is already 4.9 s. Not tried.

## Tests that fail by chance

| cause | what was done |
|---|---|
| Another test takes a port. | As root, each test has a network namespace. It then cannot reach an outside host either. Other users share the ports, as before. |
| A test starves its puppets. | They have a thread of their own. **Gates do not.** Four tests lift one of a gate's rules and set another between two awaits, and on its own thread the gate would let a held request through in between. |
| A limit in seconds. | The tests with a limit of 6 s or less have their own cores, and so do four long stories. Their files stay on the real disk, since a limit on a send includes the sync. |
| A wait for a line of the log. | Not changed: 133 remain. None failed in the run above. |
| A timer of the server fires. | No test was changed. The pool starts no more than two tests for a core unless the cores are idle. |

In the overloaded run 6 of 4,788 failed. Two attacks broke their limits, on cores that other work was using. Two stories ran out of time, and one got a 502 that was not traced. Those five say little, and a quiet run must show that they pass.
The sixth was [a bug of the server](bugs/a-purges-late-leave-undid-a-new-join.md), which the whole logs showed at once.

**A wrong guess.** `nice` was to keep that run out of others' way. With the kernel's automatic groups, it ranks only the processes of one session. The pool's jobs share a session, so it does work there.

## The first whole run

From a clean clone of `6693107e`, the builds and installers took 8:47, partly beside other work. The tests took 9:23, with the short scenarios among them. 4,974 passed and three failed. `peak-300` passed in 7:36, so the whole took 25:47.

| failed | why | what was done |
|---|---|---|
| seed 8 | [a known leak](simulator-sweeps.md) | It is marked as expected. |
| `a_restored_server_signs_only_once_it_has_its_own_events` | Its scripted peers were short of CPU, and missed the 10 s that the server gives them. | It has its own cores. |
| `chaos-short` | A first send after an empty disk was heard after 3.01 s, of which 2.37 were spent in catching up. | The short scenarios run after the tests again. |

The guess that four cores of its own make a scenario quiet was wrong, or at least untested. It has twenty servers, and shared the disk and the caches with some eighty tests. At `9ad26035` it had the whole machine.
So that run was harder than the released check. But the server's margin is thin on any machine, and [that is not mended](lost-disks.md#the-first-send-in-fanout-gaps).

## A host that takes the cores

`peak-300` kept every promise at `1ad068d4`, where the slowest join spoke after 1.04 s. At `15d05af8`, on the same virtual machine 25 minutes later, it broke `join`: two of ten were heard after 3.1 and 4.7 s.
The machine was 94% busy, and a delivery took 1,540 µs. In the next minute the host took 37% of the machine's time. That was not sampled during the run itself.

To tell the code from the machine, `ad743d86` and those two then ran side by side, with sixty servers on ten cores each. A delivery took 2,509, 2,512 and 2,523 µs. So the code costs no more, and nothing was changed.
The scenario fills the machine, and will fail again on such a host until a delivery is cheaper.

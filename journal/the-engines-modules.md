# The engine is eight modules, in an order that the compiler keeps

## The problem

`Engine` had 61 fields and 911 methods. Any method could change any field, and 99 files formed one cycle of calls. It had
grown with every fix, and each fix risked another. Files were grouped by story, so each held both a one-line test that
everything calls and a flow that calls everything.

But the largest cycle of *methods* had three. The calls already ran one way, so the cure was a move and no rewrite.

## Options

Only the last was built.

- **A queue of effects,** so that no rule calls another. It changes the order of steps, and with it verdicts. It also hides
  cycles from the compiler.
- **A crate for each layer.** The order would be kept too, but every record and most rules would become `pub`.
- **Each layer owns the one below.** `heads`, `outbox` and `timeline` would have to be put in a line that means nothing,
  and a field would be six steps away, or behind a `Deref` that hides who calls whom.
- **Records, and handles that borrow them.** A module's rules are the methods of a short-lived struct, which has `&mut` only
  for what that module may change. It can make the handles below it, and no others.

| | before | after (`9a0effca`) |
|---|---|---|
| fields of `Engine` | 61 | 10 |
| its methods | 911 | 163 |
| methods of the largest other type | 66 | 164 |
| modules in a cycle | 13 | 0 |
| files in the largest cycle of calls | 99 | 10 |
| files | 148 | 200 |
| lines | 24,400 | 26,300 |

## How it was done

The plan was for three people to edit by hand, in four steps with forwarders between them. Instead a throw-away script
parsed the engine, and wrote the new tree from a list that gave each file and each stray method its place. It checked the list
against the graph of calls, fields and types before anything was compiled. The compiler's errors then said which private
members had to be opened. So a change of mind cost one line and two minutes, and no forwarder was ever written.

What the view shared with the writer had left the engine just before, and raw writes to an event's record had got names.

The only edits of substance are in about 40 functions, where an argument had to be put in a `let`: a handle borrows the
engine before the arguments are evaluated.

## What the plan got wrong

- **`Base` cannot be a handle.** A handle is made from `&mut self`, so no `&self` method, and no closure beside a borrowed
  field, can call the module below. Most such calls go to `base`. So `Base` is a plain struct that owns its records, and does
  not hold the heads or the current state. Three of its methods are passed `&Present`, and some twenty others went up.
- **Not every record belongs in a group.** `buffer` alone is used by 560 methods. It and seven other fields lie directly in
  `Base`, and only the rest are grouped.
- **The table of methods had aged in one release.** 132 were new, and 83 more ended in another module than it gave them. Two new
  calls went upwards for good reasons: storing an event keeps its place in history, and waiting for a parent asks whether it was
  shown ahead. Following them would have pulled some 20 methods up into `timeline`. Putting those two *records* in
  `base` was enough.
- **It counted methods and forgot types.** A record in `base` takes along every type and constant that it names.
- **`told` never calls `heads`.** It may, and it does change the heads in one place, but its handle has no need of that
  module's records.

## That nothing changed

No test's assertion changed, and no stored field's name or layout. With the paths to fields taken out, all but 62 of the
crate's 4,036 functions have the same text as before. In those an argument went into a `let`, a path changed, or a record is
loaded or saved.

Of the simulator's 300 traces, 287 are the same as those of `74815e76`. The other 13 (seeds 13, 65, 68, 118, 132, 190, 217, 221,
228, 250, 252, 262 and 282) differ because records are now loaded module by module. With the old order put back for the purpose,
and nothing else, all 13 are the same. In seeds 13 and 228 the runs part where an erratic disk fails a read. The new order was kept,
since the old one needs a single function that knows all 61 fields.

**Seed 20 has two traces,** with the build from before the move as well: 6 of 19 runs of that build gave the rarer one. They part at
69.4 s, where a turn of one server's writer ends 17 ms sooner. It still happens with address randomization off. The cause was not found.
Seed 132 has been seen to vary too, after the move.

`lone-join`, by turns on a busy machine, seeds 1 to 3:

| | before | after |
|---|---|---|
| time to speak, s | 1.62, 1.65, 1.61 | 1.60, 1.41, 1.65 |
| full state, s | 14.8, 17.8, 14.9 | 15.1, 17.8, 15.6 |
| the joiner's CPU until then, s | 19.4, 22.0, 19.8 | 21.7, 22.6, 20.2 |
| CPU per delivery, µs | 2,758, 2,629, 2,691 | 2,653, 2,800, 2,593 |

The joiner's CPU is higher in each pair, but by less than the runs of one build differ. A quiet machine would tell.

## What it cost

- **Privacy.** A file used to hold a record and all the rules that change it. 44 files are now split, mostly into a record in
  `base` and its rules further up, so 130 fields and 90 other items are open to more code than they were. Any module may change
  anything in `Base`. Where rules still write such a field directly, as in `Reauthorizer`, `Outbox` and `CurrentState`, named
  changes would close it again.
- **Length.** `self.reauth` has become `self.base.agenda.reauth`. That, and 52 more files' imports, made 8% more lines.
- **A subject can lie in three places:** its record in `base`, its rules in the middle, and its steps in `flows`. Bridges and the
  current state do.

# The manual states the present, and each fact once

## The problem

Each fix had added a sentence or a test's name to four pages, and none had taken one away. At `d993fb32` they had 117 kB. The limits stood in three of them, in three wordings,
and the threat model listed some defects as things that no rule can mend. Reading them against the code found mistakes that their density had hidden:
ruling 16 lacked the case of a state that is merely slow, a kind of fault had slipped into the table of the lab's report, and a setting of the faults was missing.

## Options

| | |
|---|---|
| Shorter sentences | Earlier passes had done that. The pages stayed long, and needed the glossary at every line. |
| Keep every test's name | A cell with seven names says the same thing seven times, and every renamed test breaks a page. The names are sentences, so the test files are that list already. |
| **One job to a page, each fact in one place, and one test for each kind of trouble** | Chosen. |

## The choice

| a fact about | stands in |
|---|---|
| a promise, a limit or a goal | [design.md](../docs/design.md) |
| what the server does where it has a choice | [the rulings](../docs/rulings.md), each of which links to the reason in this journal |
| a defect | [known-issues.md](../docs/known-issues.md) |
| a measurement | [performance.md](../docs/performance.md) |

The guarantees went from 27 kB to 11, and the threat model from 34 to 17. The lab's 26 kB became three pages with as much in all.
The design did not shrink: its 30 kB became 14, and 21 of rulings. Hardly a rule could go, and a condition on a line of its own takes more room than one in a paragraph.

## One list of each kind

By `d8dbd7d2` the facts had drifted apart again. The README had grown to 10 kB, of which half was 33 bullets of defects, and the known issues had 135 more. The two overlapped, and neither was whole.
Some bullets held three unrelated bugs, and most named a mechanism where a reader looks for a symptom. The rulings were 41 kB in the order of their discovery, and the table of figures mixed some fifteen builds.

| | chosen | not chosen, and why |
|---|---|---|
| Known issues | One list, whose rows say what a user sees, when, what to do, and the test. Bugs with one symptom share a row. The README repeats ten, in a line each. | A row for each cause serves the engineer, who has the journal and the tests for that. Dropping the rare ones would make the list short and untrue. |
| Rulings | Seven pages by subject, and an index by number. Each ruling begins with its rule in a sentence. | New numbers would have read better, but comments and this journal cite the old ones. |
| Limits | One list. The table of smaller cases, the table of conflicts and the price of reading at once became P13 to P19, and what an operator asks for became 9 and 10. | Numbering all from 1, for the same reason. |
| Figures | One table from one commit, which says which scenarios it lacks. The old table is [kept whole](earlier-figures.md). | The latest run of each goal looks complete, but no two of its rows can be compared. |
| Changelog | For each version: numbered steps, changed behaviour, and a line of fixes for each area. | The list of every fix had no reader. Those that left an operator something to do became steps. |
| Disks | A table from what happened to what to do, and then numbered steps. | |
| Glossary | The manual's words on one page, and the code's on another. | Moving the engine's words into its modules, since the journal uses them too. |

**The list of known issues did not get shorter.** It has 95 rows for 168 bullets, but it has grown from 33 kB in the two places to 36, since it now has whole sentences, advice and the names of tests.
A tidy test checks those names, so a fix that renames its test also finds its row.

Reading the bullets against the journal, the tests and the other pages found these:

- The README still listed the room whose state stopped changing with `repair = false`. That [had been mended](bugs/an-event-stayed-below-our-join.md), and is the only one that was dropped.
- Two defects were in neither list: a member can use up a device's one-time keys, which has an expected failure, and redacting a ban brings its user's messages back on later servers.
- The table of reasons for an interim state lacked the event from outside.

The design gained four rows of the target, which had scenarios and no row. Its goals now have their musts, and two were set anew from their floors. Among a thousand servers a delivery may cost 200 µs and 600 B, where it was 150 µs and 1 kB, and a server 50 MiB of private memory, where it was 64 in all.
That a state can stay flagged for good without a dead moderator's key (ruling 32) now stands in P3 too.

## Following the guide with a release

The package and the tarball of `d8dbd7d2` were unpacked outside the checkout, in namespaces of their own, with Pebble for Let's Encrypt. With each, one server was set up as the operator's guide says and another as the README does.
A user joined a room on the other server and was heard, `wade doctor` was content, and the steps of a restore brought back a message from after the backup. `systemd-analyze verify` passed both units, but systemd did not run them.

Nothing failed, and four things were mended. A release lacked SECURITY.md and this journal, to which its pages link, and the two add 0.7 MB to its 40. The README did not say that port 443 takes a privilege.
The guide did not say where the package puts the example of the settings. And a restored server asks for a new certificate, which no page said.

## Single runs that the known issues used to quote

The known issues now say what goes wrong, and no longer what one run showed. These figures stood only there.

| what | seen |
|---|---|
| `raid`: the longest wait for a message after the room was closed, while the lab itself had stalled | 23 s |
| a newcomer's message reaches a server that a plain resident had not listed | 12 s, once |
| the first screen of history in the full-size scenarios | up to 21 s |
| newcomers of a storm that needed over 90 s for full state | one in six |
| new messages are shown after an outage | 6 to 9 s after 11,000 missed events, and a minute after 108,000 |
| a failover on PostgreSQL, on very busy cores | 5.7 s |

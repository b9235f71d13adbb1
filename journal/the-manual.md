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
| what the server does where it has a choice | [rulings.md](../docs/rulings.md), which links to the reason in this journal |
| a defect | [known-issues.md](../docs/known-issues.md) |
| a measurement | [performance.md](../docs/performance.md) |

The guarantees went from 27 kB to 11, and the threat model from 34 to 17. The lab's 26 kB became three pages with as much in all.
The design did not shrink: its 30 kB became 14, and 21 of rulings. Hardly a rule could go, and a condition on a line of its own takes more room than one in a paragraph.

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

# One set of budgets

## The problem

Wade had limits, and nearly all of them were counted by server name. A name costs nothing, and a server that was in no room
got the same share as a member. Some costs had no limit at all, because they arose before the caller was known. We knew by
attacking our own servers: one anonymous request took 812 MiB, and sixteen names could stop any room from taking an event that
had overtaken its parent, even after a restart.

Fixing each attack would have left the next variation open, so we looked for a few kinds of limit that every cost could
be put under.

## Options

Only the chosen one of each group was built. The others fell on paper, for the reasons given.

**How strangers share something that is held,** such as connections or half-read bodies.

1. *A fixed share for each address.* Honest callers share addresses: behind a proxy, and in the lab, where 2,400 servers have one.
   A share that is large enough for them is the whole budget.
2. *Each holder may take half of what is free.* That suits a crowd on one address. But holders who come one after another take a half,
   a quarter, an eighth, and twenty addresses leave a millionth.
3. *Refuse nobody, and take back from whoever has most.* One address may have everything until another wants some. Within one
   address the largest lease goes first, so a short honest transaction survives an attack from its own address.

**Things that cannot be taken back,** such as an acknowledged event. A share and a total are not enough, since a few holders at their
full share use up the total. So half of each total is reserved for holders that ask for little. Filling that half takes hundreds
of names, and for most quotas each name must first join the room, which is limited by address.

**A stranger's event that must wait for others.**

1. *Refuse it.* An honest newcomer's first message often overtakes its join, and a plain server that is refused may back off for minutes.
2. *Hold the request open while we fetch, and acknowledge only what ends up in the graph.* Nothing of a stranger's would then outlast
   its request. But an honest event whose parent is lost would block its server's whole queue for ever.
3. *A small pool for all strangers.* When it is full, a short transaction waits two seconds for its sender's join.

**Anonymous look-ups of remote profiles** could simply need a token. The specification lets anybody ask, so they got a budget of 16 instead.

## The choice

`crates/wade-limits` names and explains the limits, and has three kinds: a `Budget` of revocable leases, a `Quota`, and a `Rate`. Each
cost has a `Payer`: a stranger's address (a /48 for IPv6, and through trusted proxies), a member's name, or a user.

- A request is a stranger's until it is authenticated. A user's token is checked before the body is read. A server's signature covers
  the body, so that is read on a lease, put in canonical form in one pass, and checked one large body at a time.
- A route that names no limit takes 64 KiB, or 1 MiB from a user, and a request of ours that names none takes an answer of 64 KiB.
  Forgetting makes a feature fail, and not the server.
- An answer is charged until its last byte is written. A streamed one whose reader is slow is cut off only while others wait for its turn.
- A pending event weighs its size, and more for each missing event that it makes us look for. What we fetch is charged to its author,
  or else to whoever pays for the event that cites it, if either is a member. So passing on a flood costs an honest server nothing.
- What is over a limit gets `M_LIMIT_EXCEEDED` or `M_TOO_LARGE`. Only a connection that is idle, or whose answer is not being read, is just closed.

With `metrics.listen` set, each limit reports `wade_limit_used`, `wade_limit_capacity` and `wade_limit_refusals_total`.

Each attack is a test in `crates/wade/tests/end_to_end/security`, during which two honest users on two servers keep talking. These are
single runs of debug builds, on four cores of a heavily loaded machine. "Before" is the same test against a server without budgets.
Memory is the growth of the peak resident set.

| attack | before | after |
|---|---|---|
| three look-ups, each answered with 8 MiB of tiny objects | 1,344 MiB | 9 MiB |
| 100 unfinished bodies of 13 MB, from one address | 1,299 MiB | 40 MiB |
| the same from 100 addresses | 1,301 MiB | 52 MiB |
| 400 unfinished bodies of 1 MiB with a false token | 427 MiB | 23 MiB |
| 30 badly signed, nested bodies of 6 MB | 604 MiB, and a message heard after 35 s | 51 MiB, and 38 ms |
| 5,120 connections that never finish their head | 221 MiB | 91 MiB |
| 50 invites full of tiny objects, and then a first sync | 2,096 MiB | 23 MiB |
| 32 members never read their auth chains | a join took 60 s | 15 ms in another room, 46 ms in theirs |
| 32 members never read their pages of history | 813 MiB | 107 MiB |
| a flood of joins from one address | all 1,000 were taken | refused after a burst of 100 and the refill |
| 16 outsiders push large events with invented parents | members' early events were refused for good | 17 MiB, and they are taken |
| 20,000 events that each cite 30 invented IDs | 734 MiB, and 4,750 requests a second to an honest member | 28 MiB, and 576 requests in 4 s |
| rejected events | 301 MiB stored in 38 s | 8 MB from all outsiders, and 17 MB from a member |
| a space of 80 children, full of tiny objects | 474 MiB | 8 MiB |
| thumbnails of small files that decode to 160 MiB | 574 MiB | 154 MiB |
| a member names 12,000 signers, each with 32 keys | 300 MiB | 125 MiB |

The three rows about pushed events were first measured on a release build. They and the next two were measured again on two cores.
The last row's second figure is from a release build.

The commits are `5e5f89e`, `ccf11e7`, `fc61f83`, `7ce926d`, `a29f5d7` and `ff0ddd5`.

### What it cost a join

At first we could measure nothing, except with dead servers. These are release builds on quiet machines of 8 cores, before any of this
work and after nearly all of it. Much else changed in between, so the gains are not the budgets'. The
[referee](the-job.md) ran once in each form.

| | time to speak at `736b8f4` | after | full state at `736b8f4` | after |
|---|---|---|---|---|
| `lone-join` | 1.53 to 1.71 s | 1.51 to 1.64 s | 23 to 29 s | 22 to 27 s |
| the referee, plain, with a late surprise, and with hidden servers | 0.1 to 0.4 s | 0.05 to 0.06 s | 34 to 41 s | 23 to 30 s |
| the referee, with 30% of the servers dead | within that range | **0.51 s** | within that range | 28 s |

Those runs were on different machines. In [pairs on one machine](what-a-delivery-costs.md#against-736b8f4), and after more work on security and on right answers, full state came
up to 31% later than at `736b8f4`, and the time to speak was the same in four pairs of six and 0.2 and 0.6 s longer in the others. We have not found which change costs that.

A join waits 400 ms for the keys of its answer, which only their owners may now supply. That would account for the 0.51 s, but we have not confirmed it.

## What failed

- **Auth chains first shared their turns with joins.** A join in the attacked room then took 12 s, since the sockets swallow megabytes
  of each unread answer and that earned it time. They now have turns of their own.
- **A limit in bytes does not bound a parser.** `{"pdus":[0,0,...]}` takes many times its size before the events can be counted. Large
  bodies, in both directions, are now scanned first for lists with too many items.
- **The exception for events that need nothing more was a way round every quota.** Such an event can still be left waiting, for a merge or
  for fewer heads. They now have a quota of their own.
- **A limit that shuts a server out is a weapon against it.** Rejected events were charged to whoever handed them over, and a server
  that was over its allowance was refused everything. Three members gave an honest server 24 MB of rejected events and built on them.
  We fetched them from it, and then heard none of its users. Now the cause pays, what we fetch is never refused on that account, and a
  server's own events have an allowance apart from those that it passes on.
- **Features that were written beside the budgets were not under them.** The summary of a space parsed contents into trees, two thumbnails
  were decoded at once and then copied to be turned, and nothing limited how often a peer could fill an inbox. Each was found by trying it.
- **A member could grow the key store as a stranger once had.** A signer's keys are fetched before the signature can be checked, and were
  kept for good since a member had named it. Keeping only the keys of the room's own servers would not help, because a member can push
  joins under any number of names. So there is one rate for all the keys that we begin to keep. A witness's word is outside it: to
  forget an honest one's could let a liar's pass. For the same reason its own limit is an amount for each room and not a rate, which
  could admit the liar a moment after refusing the honest one. Once that is used up, a witness can only void what has been said.
- **A large pending event weighed half of what it took,** since its content is in memory twice. A flood in one room grew a server
  on PostgreSQL by 202 MiB, and by 132 MiB with both copies weighed. The total for all rooms went from 413 MiB to 279 MiB.
- **Our attackers gave up at their first refusal.** Eight members who kept pushing joins at one server delayed its messages to another
  by 5.4 s. That one pulled the flood until it had too many heads, gave up, and still waited 4 s for the next page before it asked for
  the one parent that it lacked. Now it asks as soon as the pull has ended.
- **Telling a member from a stranger looked through every room,** once for each message to a device. A cache hid that in one place.
  An index of each server's rooms replaced it everywhere (`20e2eda`).
- **Lowering the default size of an answer broke nothing that a test could see,** though three new features expected megabytes. We found them by reading.

## Whether it still stands

Yes, with these gaps.

- Nothing acknowledged is dropped, so junk that was acknowledged stays. Outsiders can keep a room's pool for strangers full for good. Then
  a server that is not in the room, and whose event lacks [more than it can give us at once](bugs/an-outsiders-junk-kept-newcomers-out.md), is refused for as long as that lasts, and with
  it the rest of that transaction. Likewise three members can keep half of a room's total, even after a ban, which leaves the
  others 128 units each.
- The total of pending events over all rooms lets hostile members of some rooms slow down another, which ruling 11 would forbid. Without it
  they could take all of the memory instead.
- A delegate is still charged for what a hostile member has it pass on.
- Page sizes, and the bounds inside one algorithm, are constants beside the code that uses them, and are not in the metrics.
- An attacker on an honest server's own address can use up that address's rates of joins and invites.
- Each of our own users has a share, and together they have no total. A server with open registration trusts whoever registers.

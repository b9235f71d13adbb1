# Journal

One file for each key design decision: the problem and how we knew, the options with their figures, the choice, what
failed, and whether it still stands. Each bug has a file in [bugs/](bugs), and the earliest are rows of [one table](bugs.md). The present figures
are in [docs/performance.md](../docs/performance.md), those of earlier commits in [one file](earlier-figures.md), and Wade's own words in the [glossary](../docs/glossary.md).

Many figures are single runs on an overloaded machine, and say so. Where a rival design was never built, that is said too.
A file has no section on what failed if no failure is on record.

A name such as `lone-join` is one of [the lab's scenarios](../docs/scenarios.md). `saved`, `order`, `join`, `partial` and
`converge` are the five promises of [the design](../docs/design.md), which also numbers the limits. The rulings have [pages of their own](../docs/rulings.md). A *load*
is the machine's load average.

## Foundations

- [The job, and the number that we chase](the-job.md)
- [Speak standard Matrix first](standard-matrix-first.md)
- [Rust, on ruma, in one small process](rust-and-ruma.md)
- [Where ruma and Synapse disagree, follow Synapse](following-synapse.md)
- [The same signature check, from tables](signatures.md)

## Storage

- [SQLite behind portable SQL](the-store.md)
- [The same store on PostgreSQL](two-databases.md)
- [Many keys at once](many-keys-at-once.md)
- [Which process may write](right-to-write.md)
- [No saved field of the engine can be forgotten](saving-every-field.md)
- [Expiry makes a server a later joiner](retention.md)
- [A backlog does not expire until its plain peer has stored it](backlogs-under-retention.md)
- [After an old or empty disk](lost-disks.md)
- [Without its ledger, a restore ends all sessions and closes registration](a-restore-without-its-ledger.md)
- [A purged room of an old SQLite file is closed, and lost removals are made again](closed-rooms.md)
- [One order for a restore](one-order-for-a-restore.md)
- [The caveats in the operator's pages](operators-caveats.md)
- [A resident is brought up to date before a rejoin](rejoining.md)
- [A room is imported with Synapse's verdicts and states](importing-synapse.md)

## Rooms and partial state

- [State is a Merkle trie, and a merge costs what differs](state-as-a-trie.md)
- [One writer for each room, and a sync is the difference between two marks](one-writer-and-sync.md)
- [The engine is eight modules, in an order that the compiler keeps](the-engines-modules.md)
- [Each event has a provisional verdict and a final one](two-verdicts.md)
- [The state behind a join comes from peers](the-join-boundary.md)
- [A fork that lasts is merged by a dummy event](merging-forks.md)
- [An event from a server that is out of the room is no head](which-heads-count.md)
- [After our join a state is derived, and nobody's word](derived-states.md)
- [Ancestry is walked, and the walk may say "unknown"](walking-ancestry.md)
- ["Before our join" is three questions, each with one definition](before-our-join.md)
- [An event is placed among the heads in one way](placing-an-event.md)
- [What was hidden or redacted stays so](what-was-hidden-stays-so.md)
- [Events decide who is in the room](who-is-in-the-room.md)
- [Every invite and knock that our state lacks is asked about](asking-about-invites.md)
- [A costly resolution runs in the background](resolving-in-the-background.md)
- [A deep fork is read once, and whoever causes a resolution pays for it](merging-deep-forks.md)
- [Messages do not wait long for a state](showing-messages-early.md)
- [A message that crosses its sender's mute stays hidden](messages-that-cross-a-mute.md)
- [Being behind](being-behind.md)
- [Nobody waits for a third server](never-kept-waiting.md)
- [`/messages` has no event before its ancestors](the-order-of-history.md)
- [A timeline has no message after one that is known to follow it](the-order-of-a-timeline.md)
- [A newcomer's first screen of history](the-first-screen.md)
- [Backfilled events are authorized by their own states where those are cheap, and otherwise by the state at our join](authorizing-history.md)
- [An old event is fetched by its ID, and gets no row](old-events-by-id.md)
- [An old event is history if somebody vouches for it](which-old-events-are-history.md)

## Joining

- [A join runs its three waits side by side](the-joins-round-trips.md)
- [A join is done before the room calls for our key](before-the-rush.md)
- [A first message waits neither for a writer nor behind a crowd](being-heard.md)
- [The steps of a join have a thread of their own](a-first-messages-hops.md)
- [The state comes in signed chunks](the-resync.md)
- [A slow download is raced, and not timed](racing-slow-downloads.md)
- [A plain peer is asked for the fewest lists](fewer-lists.md)
- [A plain join is checked without being parsed, and the resident packs ahead](what-the-state-costs.md)
- [The states of a join's parents come before all that needs them](the-joins-parents-first.md)
- [A newcomer that is short of CPU must not fall further behind](a-newcomer-short-of-cpu.md)

## Trust

- [The keys of dead servers](keys-of-dead-servers.md)
- [Witnesses are never counted](whose-word-counts-for-a-key.md)
- [A second-hand key gives no power](second-hand-keys.md)
- [A change that a witness has closes, though it does not count](attested-changes.md)
- [A state that a witness disputes is flagged, and the history decides](disputed-states.md)
- [Of two pasts, the first stands](two-pasts.md)
- [One way in for a peer's events](one-way-in.md)
- [One way out for events](one-way-out.md)
- [What a server is given on a guess](giving-on-a-guess.md)
- [Who reads follows from a state](who-reads.md)
- [A message behind a lost parent, and a server that may have joined later](a-message-behind-a-lost-parent.md)
- [One gate decides who reads and acts](one-gate.md)
- [What a newcomer cannot know of a removal](stale-residents.md)
- [One set of budgets](budgets.md)
- [What a bound must refuse](what-a-bound-must-refuse.md)
- [A room's share of the disk](a-rooms-share-of-the-disk.md)
- [Fuzzing](fuzzing.md)
- [No peer's word for a state is taken alone](cross-checking-state.md)
- [Checking has an end](checking-has-an-end.md)
- [Witnesses are heard side by side](hearing-witnesses-side-by-side.md)
- [A resident that must wait refers a join to its witnesses](referring-joins.md)
- [Which states may decide who reads](told-states.md)
- [An old room is taken as Synapse takes it](old-rooms.md)
- [A witness decides what turns on stripped levels](stripped-levels.md)
- [What a peer's state may change](what-a-peers-state-may-change.md)
- [A copy without its content](redacted-copies.md)
- [Old events wait for our absence to be fetched](reading-across-an-absence.md)
- [State that a witness has stripped is withheld](withheld-state.md)

## Delivery

- [Why flooding, and not a tree](gossip.md)
- [What a delivery costs, and why it had grown](what-a-delivery-costs.md)
- [What a pushed event costs, and where a server's memory goes](what-a-pushed-event-costs.md)
- [Wade servers share the work of reaching plain peers](delivery-to-plain-peers.md)
- [Sending no faster than the link carries](pacing-by-the-link.md)
- [What was withheld from a peer is still owed to it](what-was-withheld-is-still-owed.md)
- [Servers compare heads, and repair](repair.md)
- [Many rooms: rounds fall together, and the open room resyncs first](many-rooms.md)
- [A server that is behind must get cheaper for each event](falling-behind.md)
- [Servers that get a fraction of their cores](starved-servers.md)
- [The writer pulls](the-writer-pulls.md)
- [Our users go first, then live events, then the resync](users-go-first.md)
- [What an event costs a room that is behind, and where the memory goes](what-an-event-costs-a-room-that-is-behind.md)
- [A busy room among senders whose keys stall](senders-that-stall.md)
- [A storm needs more delegates than six small witnesses](the-storm.md)
- [What the promises come to at full size](runs-at-full-size.md)
- [The large runs of 0.2](the-large-runs-of-0.2.md)
- [Figures of earlier commits](earlier-figures.md)
- [Where the main job's time goes](where-the-time-goes.md)
- [The storm in three seconds](the-storm-in-three-seconds.md)
- [A gap of any length closes](long-gaps.md)
- [A pushed backlog waits on disk, and is taken in order](the-spool.md)
- [Behind a long gap, the present comes first](the-present-first.md)
- [One budget of memory, and few threads](one-budget-of-memory.md)
- [Whatever a server has spreads](spreading-events.md)
- [The queue of EDUs](edu-queue.md)
- [Only the other program's own answer is an answer](whose-answer-it-is.md)
- [A guess at a server's place must prove itself](finding-servers.md)
- [One odd item hides no other](odd-items-in-lists.md)

## Clients

- [An application service has a cursor, and sees what a sync timeline sees](appservices.md)
- [A bridge that is left out keeps its backlog, and a restore repeats nothing to it](a-bridge-that-is-left-out.md)
- [A sync asks one index what has changed](the-index-of-changes.md)
- [What a waiting client holds](what-a-waiting-client-holds.md)
- [Everyday requests beside Synapse](beside-synapse.md)
- [Unread counts are worked out when a user looks](unread-counts.md)
- [Unread counts go by places in history](places-in-history.md)
- [The index files mentions](old-mentions.md)
- [A receipt of an unknown user waits for full state](receipts-under-partial-state.md)
- [Sliding sync is a window on the same sync](sliding-sync.md)
- [A sliding client's first page reaches the late messages](late-messages-in-sliding-sync.md)
- [The token says which rooms were flagged as interim](the-end-of-the-interim-flag.md) (replaced)
- [A device's own events stay out of gaps](own-events-in-gaps.md)
- [Device lists across a partial join](device-lists.md)
- [Files are streamed to a folder, and images are decoded one at a time](media.md)
- [A login in progress lives in a cookie](single-sign-on.md)
- [OAuth stores nothing of its own](oauth.md)
- [A link in an email is bound to the password](email.md)
- [A delayed event is only a wish until it is due](delayed-events.md)
- [Sticky events are a bounded field of the room](sticky-events.md)
- [Search keeps a Bloom filter for each block of the log](search.md)
- [Reading requests glance at events, and keep what they derive](reading-without-scanning.md)
- [Large spaces, and silent servers in them](large-spaces.md)
- [An upgrade that is cut short gives its new room up](unfinished-upgrades.md)
- [A server follows a tombstone for the users who have agreed](moving-day.md)

## Operating

- [A purged room is erased after a restart](moderation.md)
- [Why a peer is unreachable, and who may know](peers-errors.md)
- [Stopping a raid](stopping-a-raid.md)
- [An export carries states beside its events](exporting.md)
- [A policy server is asked between two turns of the writer](policy-servers.md)

## Testing

- [CI runs every test from one pool](ci.md)
- [Unsteady tests are found by delaying single threads](unsteady-tests.md)
- [The lab](the-lab.md)
- [The checker](the-checker.md)
- [The lab times the interim flag](timing-the-interim-flag.md)
- [The simulator](the-simulator.md)
- [What the simulator counts as a failure](simulator-sweeps.md)
- [Making the simulator as strict as it was](stricter-seeds.md)
- [The engine asserts its invariants after each commit](invariants.md)
- [Checking from outside](checking-from-outside.md)
- [What the audit's runs decided](the-audits-runs.md)
- [Auditing starved servers, and five new stories](auditing-starved-servers.md)
- [The check of 0.2.0](the-check-of-0.2.md)
- [Attacking each cure once](attacking-the-cures.md)
- [The known wrong answers, and what became of each](the-wrong-answers.md)
- [The bugs found since 5cb5c065, and what became of each](bugs-since-5cb5c065.md)
- [The bugs that were known at 9ad26035, and which of them stay](the-closed-lists.md)
- [The losses that were known in 0.2, and what became of each](losses-that-are-left.md)
- [What testers found in 0.2.0](testers-of-0.2.md)
- [The manual states the present, and each fact once](the-manual.md)

# Journal

One entry for each decision: the problem, the options with their figures, and the wrong guesses.
For where Wade stands against its promises, read [230](230-where-the-speed-work-stands.md). For where it began,
[008](008-the-baseline.md) and [009](009-the-baseline-in-the-lab.md).

## The job, the engine and the baseline

- 001 [The job and its target](001-the-job.md)
- 002 [Speak standard Matrix first](002-the-protocol.md)
- 003 [Rust, on ruma](003-the-language.md)
- 004 [SQLite, behind portable SQL](004-the-store.md)
- 005 [State is a Merkle trie on disk, and a merge costs what differs](005-resolving-the-difference.md)
- 006 [Two judgements for each event, and a state told at each edge](006-edges.md)
- 007 [One writer for each room; a sync is the difference of two marks](007-one-writer-and-marks.md)
- 008 [The baseline](008-the-baseline.md)
- 009 [The baseline in the lab: the promise of three seconds is broken](009-the-baseline-in-the-lab.md)
- 010 [One review for every late surprise](010-one-review-for-every-surprise.md)
- 011 [A deep fork is resolved in the background](011-deep-forks.md)

## Federation

- 020 [An owner gets 300 ms, and then others are asked](020-keys-of-dead-servers.md)
- 021 [Delivery is paced, not pooled](021-delivery-is-paced.md)
- 022 [Requests are signed without ruma](022-signing-requests-ourselves.md)
- 023 [Long answers are streamed, compressed and taken in turns](023-long-answers.md)
- 024 [A join does not wait for a resident that has fallen silent](024-two-residents-at-once.md)

## The server around them

- 030 [A handler names its caller, and the compiler checks it](030-handlers-name-their-caller.md)
- 031 [mimalloc, without huge pages and without a purge delay](031-the-allocator.md)
- 032 [Settings are taken one by one](032-settings-are-taken-not-deserialized.md)
- 033 [Testing against Synapse: hold a request, and rehearse without Wade](033-testing-against-synapse.md)
- 034 [A busy server must not grow threads](034-a-busy-server-must-not-grow-threads.md)

## Sync

- 040 [A sync is the difference between two marks](040-a-sync-is-the-difference-between-two-marks.md)
- 041 [For a client without `state_after`, a losing state event cuts the timeline](041-cutting-the-timeline-for-older-clients.md)
- 042 [Turning full must not cost a lazy client the member list](042-turning-full-for-a-lazy-client.md)

## Large answers and gaps

- 045 [A large answer is read twice, from a file](045-a-large-answer-in-two-passes.md)
- 046 [A server that is slow must not ask for more](046-asking-less-when-we-are-slow.md)
- 047 [Silence is not denial](047-silence-is-not-denial.md)

## The lab

- 050 [A wide room without resolving state](050-a-wide-room-without-resolving-state.md)
- 051 [One history in two forms](051-one-history-in-two-forms.md)
- 052 [Stand-ins share a room, and their connections](052-stand-ins-share-a-room-and-their-connections.md)
- 055 [Every machine of a run works out the plan for itself](055-every-machine-plans-for-itself.md)
- 056 [The lab knows when to audit by counting, not by waiting for quiet](056-settling-by-ledger.md)
- 057 [The link model has to survive servers that fall behind](057-relays-under-a-backlog.md)
- 058 [What the first runs showed](058-the-first-runs.md)
- 065 [Links are a few shared relay processes](065-links-are-shared-relays.md)
- 066 [Power loss is an undo log, kept by a preload library](066-power-loss-by-undo-log.md)
- 067 [A watchdog, not a death signal, ends the servers](067-a-watchdog-ends-the-servers.md)
- 070 [A history names events by a prefix, and keeps large answers as differences](070-a-history-without-tables.md)
- 071 [The oracle resolves differences, and confirms on whole states](071-the-oracle-confirms-on-whole-states.md)
- 072 [A quiet checker must mean a good server](072-a-quiet-checker-must-mean-a-good-server.md)
- 280 [A hundred thousand connections in a process that may have 20,000 files](280-a-hundred-thousand-connections.md)

## Trusting no peer alone

- 080 [The sender of an event is not a witness to its key](080-whose-word-for-a-key.md)
- 081 [Check a join at one event that descends from all of it](081-one-question-for-all-anchors.md)
- 082 [No signed event proves that another is absent](082-a-witness-can-add-but-not-remove.md)
- 083 [Digests are announced in the key document](083-digests-are-announced-with-the-keys.md)
- 084 [Ask a second server before the room turns full, not only after](084-a-second-opinion-before-the-first-use.md)
- 120 [An owner needs a witness to unsay an event](120-an-owner-needs-a-witness-to-unsay-an-event.md)
- 121 [Every witness is heard, not a panel of three](121-every-witness-is-heard.md)
- 122 [Ways out of a state that never verifies](122-ways-out-of-a-state-that-never-verifies.md)
- 123 [What cannot be removed is handed over](123-what-cannot-be-removed-is-handed-over.md)

## Other judges

- 085 [Synapse as a second oracle, and restating events for ruma](085-synapse-as-a-second-oracle.md)
- 086 [What Complement found, and where we let it fail](086-what-complement-found.md)

## Upsets and opponents

- 090 [An upset counts only if the history shows it](090-upsets-that-the-checker-measures.md)
- 135 [The lab has to be quick enough to use between two changes](135-the-lab-as-an-instrument.md)
- 136 [A server that dies for good is a lost disk](136-a-server-that-dies-for-good.md)
- 270 [Stand-ins resolve what is contested](270-stand-ins-resolve-what-is-contested.md)
- 271 [The first runs of `chaos`](271-chaos.md)
- 272 [Guessing goes on for two more rounds](272-guessing-for-two-more-rounds.md)
- 273 [A window for chunks](273-a-window-for-chunks.md)
- 091 [What a merge really cost](091-what-a-merge-really-cost.md)
- 092 [Carrying on through an upset](092-carrying-on-through-an-upset.md)
- 225 [Leave out only the losers](225-leave-out-only-the-losers.md)
- 226 [Building on the resident's word](226-building-on-the-residents-word.md)
- 227 [A list beside the last list](227-a-list-beside-the-last-list.md)
- 228 [The upsets again](228-the-upsets-again.md)
- 095 [What one hostile member could do](095-what-one-hostile-member-could-do.md)

## The relay

- 140 [The relay floods a random graph, and pays four copies for it](140-flooding-a-random-graph.md)
- 141 [The relay against the direct mesh](141-the-relay-against-the-mesh.md)
- 142 [Relayed events are taken in ten times a second](142-the-tick.md)
- 143 [A backlog after a long partition](143-a-backlog-after-a-partition.md)

## Receiving

- 180 [The same signature check, from tables](180-the-same-signature-check-from-tables.md)
- 181 [A delivery is mostly fixed cost](181-a-delivery-is-mostly-fixed-cost.md)
- 182 [Merges in a wide graph](182-merges-in-a-wide-graph.md)
- 183 [A crowd of heads](183-a-crowd-of-heads.md)

## Nothing lost

- 100 [A token from a lost future is refused for ever](100-tokens-from-a-lost-future.md)
- 101 [Only peers know that a disk is old](101-only-peers-know-that-a-disk-is-old.md)
- 102 [A damaged database stops the server](102-a-damaged-database-stops-the-server.md)
- 104 [Repair hands over the oldest events first](104-the-oldest-first.md)
- 105 [Each plain peer has about three tutors](105-plain-peers-have-three-tutors.md)
- 106 [When an event from before our join is a head after all](106-an-old-head.md)
- 115 [One sender's order across a gap, for any number of senders](115-order-across-a-gap.md)
- 116 [A filled gap must leave no trace, and an audit must know what it judges](116-a-filled-gap-leaves-no-trace.md)
- 125 [A checksum on every page](125-a-checksum-on-every-page.md)
- 126 [When our own events come back](126-when-our-own-events-come-back.md)
- 127 [Stand-ins hide a hole as Synapse does](127-stand-ins-hide-a-hole.md)
- 202 [A message without its words](202-a-message-without-its-words.md)
- 203 [The orphans of an emptied server](203-orphans-of-an-emptied-server.md)

## Wrong answers put right

- 110 [A redaction is held to the levels that were in force when it came](110-a-redaction-is-weighed-when-it-came.md)
- 111 [Nobody's word makes an old event news, and nothing behind an edge is lost](111-what-lies-behind-an-edge.md)
- 200 [History is judged by hindsight](200-history-is-judged-by-hindsight.md)
- 201 [An auth event that nothing vouches for](201-an-auth-event-that-nothing-vouches-for.md)

## The resync

- 150 [Chunks from a swarm, sealed by one teller](150-chunks-from-a-swarm.md)
- 151 [Chunks in binary, each member after its own chain](151-binary-chunks.md)
- 152 [The plain way, in both directions](152-the-plain-way.md)
- 220 [Where a lone resync spends its time](220-where-a-lone-resync-spends-its-time.md)
- 290 [A room's keys, wholesale](290-a-rooms-keys-wholesale.md)
- 291 [A join with one witness left](291-a-join-with-one-witness-left.md)
- 292 [What a resync waits for when it has its keys](292-what-a-resync-waits-for.md)

## What an event costs to keep

- 170 [An event in three hundred bytes](170-an-event-in-three-hundred-bytes.md)
- 171 [A commit is one row](171-a-commit-is-one-row.md)
- 172 [The index of IDs waits in memory](172-the-index-of-ids-waits-in-memory.md)

## Time to speak

- 160 [Three waits side by side](160-a-join-in-nine-round-trips.md)
- 161 [Feed a newcomer only what nobody will push](161-the-events-beside-a-join.md)
- 162 [A hundred edges have four states](162-a-hundred-edges-and-four-states.md)
- 281 [A resync that yields](281-a-resync-that-yields.md)
- 282 [A turnstile for handshakes](282-a-turnstile-for-handshakes.md)
- 283 [Slow is not false](283-slow-is-not-false.md)
- 284 [The first storms that ended](284-the-first-storms-that-ended.md)

## Reaching plain peers

- 190 [What a broadcast costs its origin](190-what-a-broadcast-costs.md)
- 191 [The origin hands out shares of the plain peers](191-the-origin-hands-out-shares.md)
- 192 [A stranger's key holds up whoever brings its join](192-a-strangers-key-holds-up-its-carrier.md)
- 193 [A carrier's word is checked with the peer](193-a-carriers-word-is-checked.md)

## What a member can do with the short cuts

- 215 [The quickest copy may have no words](215-the-quickest-copy-may-have-no-words.md)
- 216 [One line, and the whole room connects](216-one-line-and-the-whole-room-connects.md)
- 250 [The search for stripped content outlives a restart, and its author](250-the-search-for-stripped-content.md)
- 251 [Which of the short cuts' holes are real](251-which-holes-are-real.md)
- 252 [An edge that everybody denies](252-an-edge-that-everybody-denies.md)

## The simulator

- 130 [The simulator lies beneath the server, not inside it](130-simulating-beneath-the-server.md)
- 131 [A server that is out may still learn why](131-a-server-that-is-out-may-learn-why.md)
- 132 [What a few thousand seeds found](132-what-a-few-thousand-seeds-found.md)
- 210 [The graph overrules the clocks](210-the-graph-overrules-the-clocks.md)
- 211 [A join that outlives its resident, or its answer](211-a-join-that-outlives-its-resident.md)
- 240 [A join that nobody can place is made again](240-a-join-that-nobody-can-place.md)
- 241 [A server that does not know that it is in](241-a-server-that-does-not-know-it-is-in.md)
- 242 [A witness may speak for its own edge](242-a-witness-may-speak-for-its-own-edge.md)
- 245 [Coming back, five ways](245-coming-back.md)
- 246 [Repair is no extension](246-repair-is-no-extension.md)
- 247 [What wrong clocks still broke](247-what-wrong-clocks-still-broke.md)
- 248 [The sweeps, and what a seed costs](248-the-sweeps.md)
- 300 [A told state fills no gap](300-a-told-state-fills-no-gap.md)
- 301 [Events adrift](301-events-adrift.md)
- 311 [An edge may be the only copy](311-an-edge-may-be-the-only-copy.md)
- 302 [A peer cannot choose our rooms](302-a-peer-cannot-choose-our-rooms.md)
- 303 [Words from a forsaken stay](303-words-from-a-forsaken-stay.md)
- 310 [A witness that is behind keeps a stray out](310-a-witness-that-is-behind.md)

## The figures

- 230 [Where the speed work stands](230-where-the-speed-work-stands.md)
- 260 [A room that starts cold](260-a-room-that-starts-cold.md)
- 261 [A delivery costs what the caches have forgotten](261-what-a-delivery-costs.md)
- 262 [Three hundred servers at 300 a second](262-three-hundred-a-second.md)
- 320 [Seven storms, and sixty million messages](320-seven-storms-and-sixty-million-messages.md)

# A state that a witness disputes is flagged, and the history decides

## The problem

A witness could add to the state at our join whatever its own auth events allowed. So one hostile witness put a backdated join into a closed room, against any number of honest ones.
Where a witness could not prove its difference, that was only logged, unless the room had under 2,000 events. And a resident's lie passed for the complete state until a plain or slow witness was heard, which takes 30 s or more.

An earlier attempt to hold witnesses to our own state was given up, because a test demanded the right state from words alone. No rule can give that.
"The resident hid a ban by a moderator who has since left" and "the witness made up a ban by a moderator who had left" are the same words.

## Options

None but the last was built.

| option | what goes wrong |
|---|---|
| Believe the witness, as before | One witness changes an honest resident's state. |
| Believe the resident, as Synapse does | One resident hides a ban for good. |
| Count the witnesses | Names are free, and only one is assumed honest. |
| Flag, and always replay from the room's creation | Sound. But an honest witness that was wrong for a moment would cost a million events. |
| Flag, and adopt any state on which all witnesses come to agree | It undoes what an honest member has shown that all the witnesses hid. It also lets two liars remove a ban while the resident restarts. |
| **Flag, and replay from before the disputed events** | Built. |

## The choice

There is one rule for additions, whoever tells them: they must pass on the told state and on the present one. Whatever else a witness has is a *dispute*, which is saved and flags the state.
A peer's correction opens one with every other witness, since their agreement was with another state. That replaces the record of who had added what, and the rule for taking an addition back.

The replay walks back past the later event of each slot that differs, and on to where the graph is at most four events wide. There every witness that answers must tell the same state, the disputers among them, and at least two.
Otherwise the walk goes on until it is four times as long, and in the end to the room's creation, which needs nobody's word.
If the result would change an entry that is older than where it began, it begins again from there. So no entry changes on words alone, and an agreed lie about the start can only be in a slot that has changed since.

- **Why four events wide.** Each is a list from each witness, and 19 MB in the largest room. At the peak the graph is about a hundred wide.
- **Why a list must be usable whole.** A state that we assemble leaves out what we reject, and a lie may be why we reject it. An honest witness would then be bound by a start that it never told.
- **Who is heard afterwards.** Only a witness that had no part in the agreement. Otherwise a member could add its backdated join again after each replay.
- **Bans meanwhile.** A ban that a witness shows and that does not pass is not taken. But it [closes](attested-changes.md) while the dispute lasts, and we do not let that user in.
  Refusing all joins was the simpler rule, and would have let one witness close a room that has no other known resident.

## What failed

The random test of a lying resident or witness failed on 4 of 1,500 seeds at first. The witness had listed an event that we rejected because of a lie about another state, so the two lists seemed to agree.
That is a dispute too, though it has no depth to replay from. It ends when the witness is heard again after the other state has been settled.

We also tried to withhold other servers' messages in an open room until the witnesses are heard, after a seed in which a server got one whose leave the resident had hidden. It is one line, and was taken out again.
Partial state gives the same server the same message a moment earlier, so the secret is not kept. A newcomer would relay nothing for up to two minutes, which we did not measure. Two tests of the engine failed, of those that had run.

## The price

- A lying witness can keep a large room flagged, and can have us fetch its whole history once, by disputing an old event.
- A lie that only the history can put right now stands, flagged, until that has been fetched. Before, an honest witness's word ended it at once.
- If the history cannot be had, as behind an event without a key, the flag lasts for as long as the witness differs.
- Every join is flagged until its witnesses are heard. With Wade witnesses that is a round trip. With plain ones it is 30 s to two minutes, since ruling 10 has us wait.
- A sync does not wake for the end of the flag. The room's next entry lacks it.

## Members in place of silent witnesses

If the witnesses never answer, a ban that the resident hid kept nobody out. Any member can show such a ban, since it must pass on our state.
So when a server wants to join through us and no second witness has been heard, four members are drawn by lot and heard first, for 30 s at most.
Asking at every join of ours would cost four whole lists in each room that has a dead moderator. A resident that lists only its accomplices still wins, unless an honest member has spoken.

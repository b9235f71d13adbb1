# The token says which rooms were flagged as interim

## The problem

A flag often ends with no event and no mark, as when the last witness agrees. No sync woke, so in a quiet room a client went on showing the state as interim.

## Options

| | |
|---|---|
| Leave a mark when the flag changes | The flag is known only after a commit, so that takes a second one. Every client of the room would get an empty entry, though most never saw the flag. |
| Note the end in the index of changes, in memory | Written first, and taken out before it ran. It wakes every client of the room, and misses a flag that ends in a restart. And a token that has seen any change in memory gets an empty list of typists for each room after a restart. |
| One bit in the token | It cannot say which room, and clearing it races with the next end. |
| **The numbers of the flagged rooms in the token** | Built. Only those clients wait on those rooms' status, and the token is still all that a sync needs. |

A room whose flag has ended gets an entry, as it does when only its counts have changed. An answer whose token loses a room is sent even if it is otherwise empty, or a room that the filter hides would end the wait again and again.

## What it leaves

A token names 64 rooms at most. The start of a flag wakes nobody: most last for milliseconds, and whatever they bring about comes as a change of state.

The token no longer names them, since [the flag has become part of the mark](being-behind.md).

# Digests are announced in the key document

Two Wade servers can compare states of any size in 32 bytes, but a plain peer must see nothing unusual
(rulings 1 and 10), so each must first know what the other is.

My first plan was a field in every transaction. That sends it to every plain peer for ever, and says
nothing in a quiet room, where the check after a join would wait 30 s for no reason. But we have fetched
the key document of every server whose event or request we ever verified, and we keep it. So it lists
`"org.riverbendcommons.extensions": ["state_digests"]`, and only a server that lists it is sent anything new.
If the list is out of date, an unknown query parameter is ignored. With `extensions = false` we neither list,
send nor heed it. Synapse takes the document as it is, in the tests that run against it.

The extension is one query parameter, `org.riverbendcommons.state=EVENT.DIGEST`: "the full state before this
event has this digest here". In the query it is covered by the request's signature and needs no second parse
of the body.

- **With `/send`** it names one of the events, at most every 5 s for each peer and room, and only if the room is
  full and no review is running. The answer has the receiver's digest under the same name, so both sides learn
  of a difference, though only one of them may ever speak. Each logs it and compares its own anchors with the
  other's states. A server that was there all along has no anchors, and so nothing that can be talked out of it.
- **With `/state_ids`** it names a state that the asker has. A server that has the same one answers
  `org.riverbendcommons.difference` with the IDs `removed` and `added`, up to 10,000. A cross-check names the
  event in question, and the answer is empty. A ragged edge names the nearest anchor, and the answer is the ban
  that was in flight. One mechanism does both, where I had planned a "same" flag and then a walk down the trie.
  The price is that a true disagreement costs the whole list.

A false digest costs its sender nothing, so it must cost us little. A peer is heeded once in 10 minutes. A room
settles one dispute at a time, with a pause that doubles from 2 s to an hour, and strangers share one such
pause while witnesses have their own. With a new liar every minute that is fewer than 40 disputes in a day.

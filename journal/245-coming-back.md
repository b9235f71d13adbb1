# Coming back, five ways

One seed in 9,500 showed a returning user's earlier words last ([132](132-what-a-few-thousand-seeds-found.md)). I had
only partitions strike, made people leave five times as often and act twice as fast, and cut the silent hour short. Then 6 of
2,877 seeds failed, and I had expected one cause.

- **The resident had an older leave** of the same user, which we took for the kick or ban that had followed their words (2 seeds).
- **Another user opened the new stay.** Only the joiner's words were noted.
- **The earlier stay never turned full,** so there was no state to cite.
- **The event that cited the words was rejected** at the review, since the leave won the merge. Our next did not follow it.
- The sixth was no matter of descent. A user was put out by resolution, came back and left. Only the last departure is kept, and sync
  looked for the one before in the timeline, where it was not. So it repeated two events. A filter that hides member events did the same.

## What is kept now

A new stay reads each user's last words from the outbox, so a restart or a silent stay loses nothing. Whether the resident has
heard them is no longer guessed from the kind of membership. It has, if the user's line of member events includes their exit and
that exit descends from the words. Otherwise their next event cites the words, and so does each one after a rejected one.

## Words without a state

- **Push them to the resident before joining.** That is on the path of the join, and the resident may lack their ancestors.
- **Cite them, and take the state from the other parents until theirs is known.** Nothing is withdrawn. But if their past is gone for
  good, nobody can place anything that we say from then on, and we would not notice.
- **Make them an edge.** Chosen. The review waits for their state as for any edge. If every peer denies it, whoever has not cited
  them yet speaks without: a pair out of order is better than a server that nobody can hear.

# One backdated event delayed full state by over a minute

**How it showed.** A banned user pushed a message on old parents while our state was partial. No peer knew the state before it, and the resync waited until it was set aside.

**The cause.** Re-authorization waited for every state that had been assumed, whether or not anything could rest on it.

**The fix.** It passes over an old event whose sender the state at our join [shuts out](../which-old-events-are-history.md), and over such senders' events that follow it (`told/passed_over.rs`).
They are pending when the state is full. If anybody else's event follows one, it goes back once and waits as before.

**Tests.** `full_state_waits_for_what_a_banned_user_has_backdated_only_if_a_member_follows_it`, and the story `a_backdated_event_does_not_delay_full_state`.

**The cost.** One re-authorization more, at most. A member can still cause the wait, since its event may be a true one that counts.

**What the first fix broke.** It also passed over events that were shown and were to stay so. A kicked user's true change of name was withdrawn, and came back when somebody built on it.
Seed 3099 of `a_partial_join_and_a_resync_equal_having_been_there_all_along` showed that, and now always runs. Now a shown event is passed over only if it would be held back anyway.
So a banned user can still cause the wait, with a change of name, a redaction, or, if their server is still listed, a message that is dated after our join. To leave that shown without its state would keep it there for good.
From any other server such a message [is held back](a-banned-server-wrote-to-a-newcomer.md), and so causes no wait (`full_state_does_not_wait_for_what_a_banned_user_has_backdated_and_followed_with_news`).

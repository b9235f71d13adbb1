# One event stopped a bridge

**How it showed.** A bridge answered a transaction with 400, since it could not parse one event. It was sent that transaction for ever, and nothing else from any room. Anybody in a bridged room could send such an event.

**The cause.** Every failure was taken for an outage.

**The fix.** If a body is refused with 400 or 413, then an empty transaction is taken, and then the body is refused again, its items are saved as transactions of their own, and sent.
At first the whole stayed saved meanwhile, so a bridge that had been mended during a restart took it, and had the first items twice.
Those that are refused alone stay saved, and are tried again each hour and at each start.

**The tests.** `an_event_that_it_cannot_parse_is_put_aside_and_holds_up_no_other`, `a_transaction_that_was_divided_does_not_come_whole_after_a_crash`, `nothing_loses_its_place_while_it_refuses_everything`.

**The cost.** What is put aside comes out of order, and as it was then, even if it has been redacted since. For a status of 500, see [the decision](../appservices.md#an-internal-error).

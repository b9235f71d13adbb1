# The lab knows when to audit by counting, not by waiting for quiet

An audit that comes too early reports an event as lost that was only late. One that always waits for
the worst case makes the smoke test take minutes.

"Nothing has moved for a few seconds" was the first idea, and it is wrong exactly when it matters:
after a fault a sender is backing off, and the federation is quiet and behind at once.

The runner keeps a ledger instead: the events whose IDs were returned, and a bitmap for each server
of those that its client was shown or, for a stand-in, that it received. Settling ends when no server
lacks anything that it is owed, or when the scenario's patience runs out. The ledger decides only
*when* to look. What is a violation is decided from the history by the checker, so a mistake in the
ledger can cost time or raise a false alarm, but cannot hide a loss.

An event that is held but hidden from timelines keeps the ledger waiting until patience ends. The
audit then asks for it over federation and finds it held.

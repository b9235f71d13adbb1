# A failed look-up of `.well-known` outlasted the outage, and a silent one held up a join

**How it showed.** A server whose website is on the same machine stayed unreachable for about as long again as it had been down, up
to an hour. And a join through a server whose firewall drops port 443 took over 5 s.

**The cause.** No answer was remembered just as "no delegate" is, for ever longer, and it replaced a delegate that still worked. Every
connection waited for the look-up to end.

**The fix.** Only a 404 or a new delegate replaces the last one. If the server cannot be reached after a look-up that failed, that
failure is remembered for two seconds, and the last delegate and the name itself are tried by turns. A look-up has a second's head
start, and then the last answer is tried beside it. Such a connection serves one request, so a late delegate takes over at once.

**The tests.** `a_server_is_found_within_seconds_of_the_end_of_a_long_outage`, `a_delegate_is_kept_while_the_website_is_down` and
`a_silent_website_is_not_waited_for_and_its_late_answer_still_counts`.

**The cost.** Each attempt to reach a dead server now asks its website too. While a website is slow, a request may go to a server
that has the name's certificate and is not its delegate.

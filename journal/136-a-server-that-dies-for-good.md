# A server that dies for good is a lost disk

A storm must survive the death of a resident. Every fault so far had to end before the audit, or the run
proved nothing.

The cheap way was to keep the resident down until the load ends, which needs no change to the checker.
But then whatever only it held turns up after all, and a join that it had accepted and not passed on
would count as delivered. So `destroy` is a fault of its own, judged as an empty disk that never joins
again: the server is not audited, an event that had not left it is excused and counted, and one that
had reached anybody is owed to everybody.

Settling needed the same knowledge. It also used to wait out its whole patience after any gap in a
timeline, two minutes in `chaos-short`, since skipped events are never shown. A server with a gap that
has come to rest is now asked for them over federation, and that run settles in 11 s.

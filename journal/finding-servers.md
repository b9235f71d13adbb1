# A guess at a server's place must prove itself

## The problem

Discovery was tuned for a quick join. Cases from public bug reports, played to it, showed that "slow" had become "never", and that a connection was taken for proof of the right place.

| case | before | now |
|---|---|---|
| The website takes 6 s over `.well-known`. | Every join failed, since the limit was 5 s. | The limit is a minute. Whoever can be found without the answer does not wait for it. |
| Our name server drops AAAA queries. | Each look-up took 6 s, and so failed likewise. | IPv6 is awaited for 200 ms once there is an IPv4 address. |
| The website takes 1.5 s, and also listens on 8448. | The join went to the website. | A guess counts only if it serves the server's keys. |
| A server has left its provider, and its website answers every path with 200. | The provider was asked until a restart. | The former delegate and the name itself are both guesses. The delegate is forgotten a week after it expired. |
| `.well-known` has only `Expires`. | It was kept for a day. | That header is read. |
| The first address accepts, and fails or hangs in TLS. | The second was never tried. | An address wins after its handshake. |
| `ndots:5`, and a search domain with a wildcard. | Every peer resolved to the wildcard. | A peer's name is tried as it stands first. |
| `resolv.conf` names no server. | Nothing resolved. | This machine is asked, as the C library does. |

## Options

None of the rivals was built.

| question | rejected | chosen |
|---|---|---|
| What if the website is slow? | Never guess, as the specification says. A firewall that drops port 443 would then cost each first contact 10 s. | Guess, and ask there for `/_matrix/key/v2/server`. That is one more round trip, only while the website is slow or failing. |
| What does an invalid `.well-known` mean? | No delegation, at once. A page of maintenance would cut off a server that works. | Either place may be right, so both are asked. |
| When is the next address tried? | 250 ms after the last, handshake or not. Every peer over 125 ms away would cost two handshakes. | One that has accepted gets a second in all. |
| Do search domains apply to peers? | Never. Servers that find each other by short names inside a cluster would stop. | Last. Bridges and gateways keep the system's order, or a short name could resolve to a stranger, who would get the bridge's token. |

A connection that brings a [proxy's bare refusal](whose-answer-it-is.md) is closed, since a busy server would otherwise never look for the new place.

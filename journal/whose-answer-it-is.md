# Only the other program's own answer is an answer

## The problem

Nearly every homeserver, bridge and push gateway stands behind a proxy, and public bug reports show what those say when they have lost their route or
take us for a robot. Caddy gives an empty 200, Traefik a bare 404, and a CDN a 403 page. We played each to Wade:

| the proxy said | what Wade did |
|---|---|
| an empty 200 | Deleted to-device messages, so room keys were lost. Dropped a bridge's transaction. |
| a 403 page for 270 s | Took its own user out of a room. |
| a 403 page, once | Never sent the rejection of an invite. |
| a bare 404 | Told the client that history had ended. |

## Options

Only the last was built.

| | |
|---|---|
| Read the `errcode` at each caller. | There are about forty, and the next one forgets. |
| Turn every answer without Matrix's body into "unreachable". | A proxy's 429, `Retry-After` and 413 are true and useful, and old media servers say "unknown endpoint" with a bare status. |
| Demand `pdus` in a transaction's receipt. | A server that answers `{}` would be sent everything for ever. No proxy that we know of answers with a JSON object unless it is told to. |
| After a bare 404 for `/event`, ask `/version` whether the homeserver is there. | Complement fails on a request that it does not expect. We remember instead whether the server answered for itself in the last ten seconds. |
| **A variant of its own, `Error::Bare`, made in one place.** | A caller that does not ask for it treats it as any failure to connect. |

## The choice

[`own_answer.rs`](../crates/wade-net/src/own_answer.rs) decides, and a caller picks one of three questions.

| question | true of | who asks |
|---|---|---|
| `denial()` | the server's own refusal, unless it is a 401, 408, 429, 5xx or for partial state | Whether a peer counts our join, or bars our user. Whether a join, leave or knock is refused for good. Whether history has ended, or a state in it is unknown. Whether a witness lacks a state or an event, in the resync and the cross-checks. Whether repair doubts our join. Whether a server passes on no keys. Whether a delegate's report was false. Whether a gateway will never take a push. |
| `refusal()` | the server's own refusal | What is passed on to a client, and which of several failures. Whether a server is up. Whether to try another question, or other parents for a join. Whether a file is missing. Whether the search for a parent counts a peer as having answered. |
| `anybodys_refusal()` | a proxy's too | How long to wait: transactions, repair, chunks and keys. Whether to send less, or one item alone: key queries, transactions and pushes. Whether to fall back: from chunks and from differences of states to the standard requests, and to the old endpoint for media. |

An item that is put aside after a bare status has failed while the same peer took another, so the route was there.

A success must be a JSON object. That covers transactions of events, EDUs and device lists, the empty probe, what delegates carry and report,
bridges' transactions and pings, pushes, and every answer that ruma parses. ruma reads an empty body as `{}`, so a proxy's 200 had also been an empty profile.
An answer that is streamed is only checked for being neither empty nor a web page, since its parser does the rest.

## What failed

The first version made a proxy's 200 "unreachable", like a refused connection. A resident whose chunks were empty was then asked for chunks for ever,
and never in the standard way. A proxy that passes only standard paths would have done the same. So falling back reads bare answers too.

## What it costs

A bridge or gateway that acknowledges with an empty body, against the specification, is now sent the same thing again.
For ten seconds after a proper answer, a proxy's 404 for `/event` counts as a denial, unless another request has met the proxy first.

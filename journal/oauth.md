# OAuth stores nothing of its own

## The problem

Element X has single sign-on and login by QR code only through the OAuth 2.0 API, and Element Web's "Link new device" failed without it. Synapse needs a second service with its own database for that, which a server of 1 GiB should not.

## Options

They were weighed on paper, and only the right column was built.

| question | rejected | chosen |
|---|---|---|
| Which library? | An authorization server such as oxide-auth. We would have had to supply its storage, pages, registration and device grant, which is nearly all that there is. | `url`, `sha2` and `maud`, on the sessions and refresh tokens that we had. |
| Where are clients kept? | In a table. Registration is open, so strangers could fill it, and a bound would let them evict honest clients. | Nowhere. A client's ID is its metadata. It needs no signature, since anybody could register the same. |
| Is a browser logged in? | By a cookie, which needs a table, a way to log out and a defence against forged requests. | No. Each page asks for the password or the provider, and its forms carry a ticket that is good for that page for ten minutes. |
| Is it on by default? | Yes. But Element then gives up its own login, registration and settings for our plainer pages, in English only. | Off, until an operator's users need it. |

## What it costs

A restart ends the logins that are under way. A refresh token is not tied to a client ID, which is no secret. One that is used again after its successor is refused, and does not end the session, since after a restored disk that is what an honest client does.

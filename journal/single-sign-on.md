# A login in progress lives in a cookie

Anybody can begin a single sign-on, and it lasts for as long as a person takes at their provider. Meanwhile the server must remember the `state`, the nonce,
the PKCE verifier and where the client wants its token. These options were weighed on paper, and only the last was built.

| where | what a stranger can do |
|---|---|
| a table | fill the disk, or keep it busy |
| a bounded map | push honest logins out of it, or fill it so that none begins |
| a signed cookie | nothing: a login that is only begun costs no memory |

A cookie is needed in any case, to tie the provider's answer to the browser. The server remembers something only once a provider has vouched for a
person: the `state`, so that it works once, and the login token. Sessions of user-interactive authentication are signed in the same way. The price is that
a restart ends the logins in progress, since the key is not stored.

## A callback for each provider

Synapse has one redirect URI for all providers. Keeping it would have saved an operator who moves in one step at the provider. But with one URI, a hostile provider can pass
the browser on to an honest one and be sent that one's code. The `iss` parameter of RFC 9207 stops that only if the honest provider sends it. A path for each provider always does.

## Keys are not cached

Caching a provider's keys needs a rule for when to fetch them again. Fetching them after each exchange of a code needs none, costs one request for each login, and cannot be
provoked by somebody who has no code.

## What the real client showed

All the tests with a scripted browser passed while Hydrogen could not log in. With a login token it sends an `identifier` that names no user, and our parser refused the whole body.

## A confirmation needs `auth_time`

Whoever holds a browser can take `prompt=login` out of the link, so only the token can show that the login was fresh (W180). At first we demanded `auth_time` only of a provider that lists it,
so as to break nobody. That left the hole open without telling the operator. OpenID Connect requires the claim in answer to `max_age`, so now it is always demanded, and a setting waives it.

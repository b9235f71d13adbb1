# Settings are taken one by one

The obvious way is a struct with `deny_unknown_fields`. It fails three ways. Serde knows only the
section it is in, so it cannot say that `rate_limits` under `[client]` belongs under `[limits]`. A
variable has no type, so `WADE_ROOMS__DEFAULT_VERSION=10` must be guessed to be text and
`WADE_LIMITS__RATE_LIMITS=false` not. And the error does not say whether the file or the
environment was at fault.

So the code asks for each setting by its full name and type. A variable is tried as text, then as
TOML. Whatever nobody asked for is unknown, and the names that were asked for are the list to
suggest from, so no second list can go stale. Unknown names are reported before missing ones,
because `servername` is a typo and not an omission.

An unknown `WADE_` variable is an error only if it has a section or is near a real name:
Kubernetes sets `WADE_PORT` for any service called wade.

In token mode without a token, the server makes one in its data folder. Closed by default would be
as safe, but the first user would need a second command before they could register.

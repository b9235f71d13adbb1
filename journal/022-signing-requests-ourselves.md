# Requests are signed without ruma

One bad event must never block its transaction. Reading ruma-federation-api 0.16.1 showed that it
would, before any event is looked at: to sign or verify a request, it parses the whole body as
canonical JSON. One float in one of fifty events fails the request, and the sender repeats that
transaction for ever. serde_json's limit of 128 levels does the same to our own deliveries, since an
event that is just within it is beyond it inside a transaction. ruma also verifies by the lax rule
that ruling 2 excludes.

Synapse signs whatever JSON it has, with sorted keys. So `wade-net` builds the signed bytes itself:
keys sorted and strings normalized to 32 levels, and numbers and anything deeper left as the sender
wrote them, which spares us imitating Python's way of printing floats. We send exactly the bytes
that we signed. Synapse does too, so an incoming body is first tried as it is, and usually is never
parsed for its signature at all.

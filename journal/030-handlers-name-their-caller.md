# A handler names its caller, and the compiler checks it

The worst bug an endpoint can have is to forget who is asking, and with a hundred of them somebody
will. Middleware on a group of routes moves the mistake to the grouping; an extractor that each
handler may or may not take leaves it where it was.

ruma already records each endpoint's authentication scheme as a type. So a handler is
`fn(state, caller, request)`, and `Routes::serve` requires `Caller: Satisfies<Request::Authentication>`.
`Anyone` does not satisfy `AccessToken` or `ServerSignatures`, so the forgetful handler does not
compile. The same request type gives the method and every path the endpoint has had, so no path is
typed by hand. Routes that ruma does not know escape the check, which is why the table can be
walked by a test.

Three smaller decisions came with it.

- **The caller is established before the body is parsed**, so a stranger learns nothing from our
  parse errors and costs us no parsing.
- **A request that changes something runs in its own task.** hyper drops a handler's future when
  the connection closes. For a long poll that is just right. For a join it would stop between
  `send_join` and the commit, with the resident believing in a member that we have forgotten.
  Shutdown uses the same split: reads are cut at once and writes get three seconds.
- **`/login` is parsed by us.** Reading ruma-client-api 0.25.2 showed that its `LoginInfo` indexes
  the body by `"type"`, which panics on `{}`.

# An old room is taken as Synapse takes it

## The problem

We assumed that whatever an honest resident lists can be served, and passes today's checks. One old member event that was not served, lacked an auth event, had 25 parents or a fraction, or came from a server
with an underscore, kept the room partial for good: 68 requests for the list in 630 s, and no member list. Synapse got into every such room.

## What we do

- **Irregular events.** A change of state with up to 100 parents is taken as part of a state, an auth chain or a gap, and not as pushed news. One with a fraction in a field that a redaction strips is taken as a redacted copy.
  Holding it whole would need a second form of JSON everywhere; the copy costs that member's display name.
- **Events that nobody serves.** Every other witness and three members are asked. After 20 s the state goes on without the event and all that cites it, or after two minutes if its lister or any witness is silent.
  The log has a warning with the IDs.
- **The room remembers them,** and takes them out of every later list at the point where that is read. So boundary states, gaps and cross-checks need no rule of their own, and do not ask everybody again.
  Only a witness's list adds to that memory, or a member could have us overlook a true ban in every later list.
- **They are sought** after 30 s and then ever more rarely. If one turns up, the supplied states are cross-checked again, and a witness's list puts it back. We need not know its slot.

## Options that lost

| Option | Why not |
|---|---|
| Drop it at the first 404, as Synapse does | It could be a ban that another witness has. |
| Wait only for the witnesses that listed it | We know only of the first that did. A resident with a damaged database would cost us the event while another witness restarts. |
| Count keyless events on disk (W35) | The bound of 16,000 guarded against requests and not memory. It stays for a mere member's list, and is gone for a witness's. |

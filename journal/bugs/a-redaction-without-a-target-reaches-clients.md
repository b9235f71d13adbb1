# Any member could have clients redact any message, up to room version 10

**How it showed.** A member without power named the target in `content.redacts` alone. We applied nothing and passed the event on. Clients built on ruma applied it.

**Cause.** A redaction was kept from clients only if it had a target that its sender may not redact.

**Fix.** One without a target that we can read is kept from them too.

**Test.** `no_client_is_given_a_redaction_that_names_its_target_in_the_wrong_place`

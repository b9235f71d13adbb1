# A final dot got a server past the ACL

**How it showed.** With `evil.test` and `*.evil.test` denied, `m.evil.test.` joined, on the same host and certificate.

**Cause.** Names were compared as they were written.

**Fix.** No ACL allows a name with an empty label. Synapse takes no such name at all.

**Test.** `a_final_dot_does_not_get_a_server_past_the_acl`

# An import misread Synapse's switches

**Found by** a model testing the operator's tools.

**How it showed.** With `password_config.enabled` set to `1` or `"true"`, the import left all passwords behind. Likewise it would have let expired accounts in, and shown what a retention policy had hidden.

**Cause.** Only YAML's `true` counted as on. Synapse takes whatever Python calls true.

**Fix.** Every switch is read as Synapse reads it.

**Test.** `a_switch_is_on_whenever_synapse_takes_it_so`.

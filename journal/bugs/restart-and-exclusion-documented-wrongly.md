# The operators' page promised that every restart ends an exclusion

A tester restarted an excluded relay twice within a minute, and it stayed excluded. Relays honor one restart per 16 minutes, because a faulty
peer could otherwise reset its backoff at will. Only docs/formats/circuits.md said so, and docs/operations.md now does too. No code changed.

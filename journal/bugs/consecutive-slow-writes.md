# Several slow writes stalled a light node without an error

A tester found it by reading the code. The timeout of 12 s applied to each write, so any number of shorter ones blocked sampling while the status was healthy.

**Fix.** The timeout covers all writes of a step, and continues into the next step if they took a second and the gap is shorter.
**Cost.** Such a node is no longer ready. **Test.** `TestStatusReportsConsecutiveSlowWrites`.

# A second producer process was ready and signed conflicting headers

A user's issue reported it. Each server replaced its link whenever a process with another incarnation dialed, which is how a restart ends a half-open link.
Two processes therefore took the links from each other, and each got its start quorum.

A server now probes its open link to the producer first, and refuses the new process if the old one answers within 2 s. The second process is not ready and signs nothing new
until the first has stopped. The probe is a request of an unknown kind, which every release answers.

A producer that restarts while its old links are half-open, as on another host after a power loss, waits 2 s longer.

Two processes could still split the servers, after a simultaneous start or a stall of about 2 s, and then neither had a quorum until one stopped.
A process that at least as many servers refuse as accept now fails the probe, so the other one takes its links (`TestProducerProcessesThatSplitTheServersConverge`).

A process that is paused or cut off for over 2 s is replaced. [Reservations](producer-state-only-on-its-disk.md) keep it from publishing used heights when it resumes.

Tests: `TestSecondProducerProcessGetsNoLinkWhileTheFirstAnswers` and `TestRestartedProducerReplacesAHalfOpenLink`.

# Moving circuits, and pushed beacons

## Problem

With 50,000 nodes on 32 cores, the last rejection of a bad encoding took 7.7 to 19.6 s with honest entries, and thousands of nodes missed
10 s with silent ones. Two causes were structural. Audits every 4.5 s detected a silent entry 7 s after the proof existed, and 12 dials
took 2.4 s more, which left 0.6 s for finding the proof. And a change of entry cost 128 key agreements, and left 32 circuits that relays
served for up to 32 more blocks.

## Options

| Option | Outcome |
|---|---|
| Move circuits with a ticket, and replay the middle's last two blocks | Chosen. A change of entry needs no key agreement, and the exit sees nothing. A relay grew from 329 to 400 MiB, with the round's other changes |
| Ask the exit for the missed replies | Not built: it would show the exit when a circuit's owner moves |
| Rebuild only the circuits through the new entry | Not built: that entry would learn which of its shards is the node's, about 1.5 x chance by arithmetic |
| Push tokens with every write, valid for 5 s | Chosen. It needs no packet from the node |
| 12 random witnesses instead of any 23 | Chosen. It halves tokens and signatures, and doubles the failure probability of 10^-7 |
| Token chains that count fraud proofs, without new signatures | Unsound: a second proof, shown only to the victim, makes the counts agree |
| One aggregate BLS signature per fraud proof | Not built: a pairing costs as much as 12 batched Ed25519 checks |

## What each step gained

Last rejection in `multi-machine/bad-encodings.toml`, 50,000 nodes, 32 vCPUs without AVX-512. Single runs on hosts whose load varied.

| Code | Steal time | Honest entries | Silent entries | Dials |
|---|---|---|---|---|
| Moves, pushed beacons, Schnorr certificates and cheaper proofs | 3% | 4.8, 5.9 s | 11.6 s | 40,752 |
| No certificate or samples of a rejected block | 8% | 2.3, 4.5 s | 13.2 s | 46,066 |
| Signatures checked only for beacons that would be valid; expiry spread over 1 s | 27% | overloaded | overloaded | 70,201 |
| A search keeps its result when the node lags | 8% | 2.9, 2.9 s | 7.8 s | 24,931 |
| The same, with longer fraud claims | 0.3% | 2.5, 2.8 s | 7.8 s | 25,227 |
| Client semaphore, at an interval of 4 s | 0% | 2.3, 2.2 s | 7.5 s | 24,621 |

Asking beacons about a missing height before dialing took `selective-disclosure` from 414,474 dials to 7,639, and its worst honest p99
from 24.1 to 5.0 s, in the same commit as the second row.

## Wrong guesses

- I had rejected moves because they save only a fifth in a relay crash. Attacks and false alarms change entries without killing relays.
- I blamed CPU cost for the 11 to 13 s, and cut it twice without effect. Tracing single nodes showed a bug: valid beacons from a candidate
  ended the search, the lag allowance then made the old entry look healthy, and the node closed the candidate.
- Yielding once per client packet, to favour the mesh, starved the clients of one-core relays (`multi-machine.md`). The semaphore that
  remains ended the lock convoy there, but `relay-crash` on one machine took 28 s with it against 17 s before, in single runs.
- Two independent reviews found 15 defects in these rules, four of which broke P3. One, a forged head, is documented and not fixed.
- A 32-core machine with 64 GiB gave no usable run until its memory had been written: first page faults cost 12 core-s per GB.

## Cost

Beacons that expire after 4 to 5 s instead of 7 s also expire sooner in an overload. A burst of four 8 MiB blocks makes them expire at
honest one-core entries, every node dials, and the clients of silent entries are late. Not built: pacing an exit's pushes in a burst. It
might help one-core relays, but not one machine, where verifying the four blocks alone takes over 3 s.

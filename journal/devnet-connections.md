# 600,000 connections on one machine

A light node now holds up to 12 connections instead of one. With 50,000 nodes and 64 relays that is 600,000 on loopback, under a
hard limit of 20,000 open files per process.

## Open files

A swarm of 5,000 nodes would need 60,000. Raising the hard limit needs privileges, so swarms shrink: 14 descriptors per node give
36 swarms. A relay cannot be split. It needs 14,489 while a third of the relays are down (with 12 storage nodes), and the devnet
refuses a plan that does not fit.

## Source ports

The guess was that `connect` would become slow. 12 processes in turn opened 16,800 connections each to 12 listeners and kept them,
201,600 in all. One run each, on a busy 8-core machine with Linux 7.3, from Python:

| Source address | CPU time per dial, first process | Last process |
|---|---|---|
| One per node (as before) | 56 us | 75 us |
| One per node, with `IP_BIND_ADDRESS_NO_PORT` | 46 us | 72 us |
| One per process, with `IP_BIND_ADDRESS_NO_PORT` | 36 us | 64 us |

The guess was wrong at this size, because no address has more than 12 sockets. One address per swarm would save about 10 us per dial,
but relays could no longer tell nodes apart, which the linkability experiment needs. Nothing changed. The kernel's slab grew by 9.2 KB
per connection, which extrapolates to 5.5 GB for 600,000.

## Emulated links

A connection with emulated delay waited for its second message in a buffer of 32 KiB. An idle connection with both sockets and its
listener took 35,442 B of heap, and takes 3,661 B now that the buffer starts at 1 KiB. It also has one goroutine. Connections without
a delay have neither.

## Start-up

A swarm started its nodes at a fixed rate and declared itself ready at most 10 s later, whether or not they had circuits. On a machine
that could not sustain the rate, the rest of start-up was measured as the first blocks' latency. A lower rate would only move the
threshold. Now at most 3 s of starts may lack circuits, and the wait ends only after 10 s without progress, so a run that overloads the
relays on purpose still begins. With an agreed start time the timeline cannot wait, so those runs keep the fixed rate.

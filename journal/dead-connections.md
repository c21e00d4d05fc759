# Connections that a NAT drops silently

## Problem

A standby connection carried nothing while blocks were punctual. A NAT dropped it after a minute, neither end noticed, and a wallet with
one working connection of 12 missed P3.

## Options

| Option | Result |
|---|---|
| TCP keepalives | Each socket has its own timer, so 12 connections wake a phone's radio 12 times. Browsers cannot set them, and a proxy answers them for a dead peer. They are now off even with a wallet's own dial function |
| WebSocket pings from the relay | The same wake-ups, and a script never sees them, so a browser would not learn of the loss |
| Messages from the light node, and a timeout at the relay (**chosen**) | The node sends them together, and sees the answers |

The relay's timeout counts only whole messages, because a reverse proxy may send control frames for a client that is gone. It stores the
time of each message and moves the socket's deadline only when that passes, which is one timer operation per 156 s.

On HTTP ports, reads had timeouts. A write to a vanished client succeeded until the socket's buffer was full, so a stream of events
lasted until the kernel stopped retransmitting. `TCP_USER_TIMEOUT` on the listener now limits that to 2 minutes. It has no effect with
Multipath TCP, so the listeners turn that off.

## Reproduction

The first version of `nat-timeout` had a block every 4 s, and the sampler without keepalives kept P3 in it. The likely cause is that late blocks
on a busy machine led to polls, which refreshed the flows. With a block every 2 s before the fault, 2 of 200 nodes never rejected the block.

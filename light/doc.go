// Package light is the dasnet light node, for wallets. It checks that each
// block is available by sampling 32 random cells through anonymous circuits,
// without downloading the block. It needs no cgo. docs/wallets.md is the guide.
//
// Act only on [StatusAvailable]. [StatusUnknown] is not final: the node keeps
// trying, and [Verdict].Reason says what is missing.
//
// # Followed heights
//
// A node follows every block from [NodeStatus].FirstHeight on. That height moves in these cases:
//
//   - It can fall in a new node's first minute, when relays report blocks that were certified while the node connected.
//     A node that needs over a minute to connect goes back by as many blocks as the network's rate limit admits in that time.
//   - Retention, [Node.SkipBacklog] and each new session of a monthly budget raise it.
//   - It passes an unused or withheld height once every connected relay has reported that the height has no certificate, which
//     takes 1 to 4 minutes. That height stays unknown. A later certificate reverts the move, within 30 s for the newest 16 such
//     heights and within 7 minutes for the others. A rejected block is passed only when it leaves the node's retention.
//   - It falls, with Head, if servers that were restored from a backup use heights again.
//
// The blocks above a backlog do not expire until the node has been connected for a minute without a verdict on an old block.
//
// # Requested blocks
//
// A node starts up to 16 requested blocks at once and then five per second, or fewer on a slow link. It sends nothing for a
// block that it has already followed. [ErrPruned] is the unproven report of most of its relays, so a later wait asks again.
// A disconnected on-demand node remembers that report until the next request for that height, for the latest 256 heights.
//
// An on-demand node disconnects 20 s after its last verdict, or at most 80 s after an abandoned wait. It keeps cells only of
// requested blocks, and continues at the newest block when it follows again.
//
// # Monthly budget
//
// The times of a budget's sessions derive from the node's secret and the wall clock. So they are spread over all nodes, a restart
// does not renew the budget, and a new node may start between two sessions. Requested blocks shorten the next sessions, unless
// the node restarts first. Reads from a gateway count toward neither the budget nor the status's byte counters.
//
// # Connections
//
// A node has one entry relay, which carries its circuits, and up to 11 standbys. [NodeStatus].Connected refers to the entry, so
// it can be false while Connections is not 0: at a start, during a failover, or while relays are full. It is also false within
// 15 s of a request that the entry ignores. A NAT or proxy should have an idle timeout of at least 60 s.
//
// Without [Config].Dial, the node uses the proxy in HTTP_PROXY, HTTPS_PROXY or ALL_PROXY, such as socks5h://127.0.0.1:9050.
// [Start] fails if one of them is invalid. If most relays have a newer protocol version, the delay between dials doubles from
// a minute to an hour, until [Node.Resume] or [Node.NotifyNetworkChange].
//
// After each start, and after relays restart, a node offers them its retained headers, at 182 to 312 bytes each, so that lost
// blocks are recovered. A recovery postpones pruning by at most the node's retention.
//
// # Storage
//
// A node writes a final verdict to its [Store] before it reports it, so a crash revokes none. It repeats a failed write until that
// succeeds, and never replaces a final verdict with an unknown one. If it crashes first, the block is unknown until it is sampled again.
// Sampling waits for each write. After 12 s in slow writes, [NodeStatus].Error names the key and Connected is false.
// The node logs Error at most once a minute.
//
// A resumed node loads the verdicts that another user of its [DirectoryStore] has stored meanwhile.
// A store stays valid with any later file of the same network.
package light

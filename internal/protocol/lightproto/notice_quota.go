package lightproto

// A relay broadcasts at most NoticeBurst fraud notices at once, and then NoticesPerInterval per minimum
// block interval. A light node closes a connection that exceeds this by twice the network's burst.
const NoticeBurst, NoticesPerInterval = 100, 4

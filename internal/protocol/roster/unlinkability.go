package roster

// MinUnlinkableRelayCount is the fewest relays with which each circuit of a light node has its own exit
// outside the node's connections. With fewer, one relay links pairs of cells beyond the bound of P5.
const MinUnlinkableRelayCount = 14

package history

// Hop records when a block first reached a stage on one server.
type Hop struct {
	Time   Time   `json:"time"`
	Node   Node   `json:"node"`
	Stage  string `json:"stage"`
	Height uint64 `json:"height"`
}

// PeerWriteSample describes a relay's links to the other relays.
type PeerWriteSample struct {
	Time       Time  `json:"time"`
	Node       Node  `json:"node"`
	PID        int   `json:"pid"`
	WriteCount int64 `json:"write_count"` // socket writes since the process started
	LinkCount  int   `json:"link_count"`  // open links
}

// MachineSample divides the CPU time of a host. Only differences between samples have a meaning.
type MachineSample struct {
	Time      Time   `json:"time"`
	Host      string `json:"host"`
	PID       int    `json:"pid"` // of the runner
	CoreCount int    `json:"core_count"`
	// IdleSeconds includes waits for disks.
	IdleSeconds float64 `json:"idle_seconds"`
	// StealSeconds is the time for which a hypervisor withheld runnable cores.
	StealSeconds float64 `json:"steal_seconds"`
	// DevnetSeconds is the CPU time of the runner and all its children.
	DevnetSeconds float64 `json:"devnet_seconds"`
}

func (e Hop) getTime() Time             { return e.Time }
func (e PeerWriteSample) getTime() Time { return e.Time }
func (e MachineSample) getTime() Time   { return e.Time }

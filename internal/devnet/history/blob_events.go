package history

import "time"

// TenantLoad describes the tenants of a run and the limits of its network.
type TenantLoad struct {
	Time             Time          `json:"time"`
	MinBlockInterval time.Duration `json:"min_block_interval_ns"`
	BurstBlockCount  int           `json:"burst_block_count"`
	MaxBlockSize     int           `json:"max_block_size_bytes"`
	Tenants          []Tenant      `json:"tenants"`
}

// Tenant is a rollup whose namespace is Name.
type Tenant struct {
	Name       string `json:"name"`
	HasBacklog bool   `json:"has_backlog,omitzero"`
	// BytesPerSecond and BurstSize are 0 without a quota.
	BytesPerSecond int64 `json:"bytes_per_second,omitzero"`
	BurstSize      int64 `json:"burst_size,omitzero"`
}

// BlobSubmission is the outcome of one blob, after any retries. It has a Height or an Error.
type BlobSubmission struct {
	Time    Time `json:"time"` // finished
	Started Time `json:"started"`
	// Uploaded is when the latest request was sent. After a failover it is the first that could reach a queue.
	Uploaded Time   `json:"uploaded,omitzero"`
	Tenant   string `json:"tenant"`
	Length   int    `json:"length"`
	Digest   Hash   `json:"digest"`
	Height   uint64 `json:"height,omitzero"`
	Offset   int    `json:"offset,omitzero"`
	Error    string `json:"error,omitzero"`
	// IsOverQuota means that the producer answered 429.
	IsOverQuota bool `json:"over_quota,omitzero"`
}

// BlobRead is a client's read of one namespace at one height, after the last fault. It has Blobs or an Error, or neither if the namespace is empty there.
type BlobRead struct {
	Time   Time       `json:"time"`
	Tenant string     `json:"tenant"`
	Height uint64     `json:"height"`
	Blobs  []ReadBlob `json:"blobs,omitempty"`
	Error  string     `json:"error,omitzero"`
}

// ReadBlob is an element of a BlobRead.
type ReadBlob struct {
	Offset int  `json:"offset"`
	Digest Hash `json:"digest"`
}

func (e TenantLoad) getTime() Time     { return e.Time }
func (e BlobSubmission) getTime() Time { return e.Time }
func (e BlobRead) getTime() Time       { return e.Time }

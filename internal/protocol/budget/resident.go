package budget

const (
	// ResidentLimit is the resident memory within which a server stays in a backlog.
	ResidentLimit int64 = 2048 * mebibyte
	// GarbageSize is the least room for garbage between two collections.
	GarbageSize = 128 * mebibyte
	// RuntimeLimit is the Go runtime's memory limit. It leaves room for the program's files,
	// and for the garbage of a heap that has reached the limit before the block cache has shrunk.
	RuntimeLimit = ResidentLimit - GarbageSize - fileSize

	// fileSize covers the resident pages of the executable and of the ledger.
	fileSize = 96 * mebibyte
)

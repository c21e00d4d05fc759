package netem

const (
	LingerTimeout  = lingerTimeout
	MaxUnsentBytes = maxUnsentBytes
)

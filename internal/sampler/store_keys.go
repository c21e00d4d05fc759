package sampler

import "strings"

// IsBlockKey reports whether key names a block record, which holds a verdict.
func IsBlockKey(key string) bool { return strings.HasPrefix(key, blockKeyPrefix) }

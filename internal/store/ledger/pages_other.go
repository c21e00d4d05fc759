//go:build !linux

package ledger

import bolt "go.etcd.io/bbolt"

func releasePages(*bolt.Tx) error { return nil }

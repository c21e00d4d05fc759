//go:build !linux

package process

// UseServerTimerSlack does nothing, because only Linux has a timer slack.
func UseServerTimerSlack() (restore func()) { return func() {} }

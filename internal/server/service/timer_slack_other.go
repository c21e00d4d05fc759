//go:build !linux

package service

// setTimerSlack does nothing: timer slack is specific to Linux.
func setTimerSlack() (isSet bool) { return false }

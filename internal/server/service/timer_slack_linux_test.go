package service

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestTimerSlackIsSetUnlessRefused(t *testing.T) {
	isSet := setTimerSlack()
	slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	if (err == nil && time.Duration(slack) == timerSlack) != isSet {
		t.Errorf("timer slack is %v with error %v after setTimerSlack returned %v, expected %v if it was set", time.Duration(slack), err, isSet, timerSlack)
	}
}

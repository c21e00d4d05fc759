package process

import "testing"

func TestServerInheritsTheTimerSlack(t *testing.T) {
	defer UseServerTimerSlack()()
	_, _, waitForLog := startScript(t, "cat /proc/self/timerslack_ns")
	waitForLog("1000000")
}

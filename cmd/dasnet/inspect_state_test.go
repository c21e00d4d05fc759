package main

import (
	"testing"

	"github.com/baltra/dasnet/internal/server/inspection"
)

func TestOnlyAMemberThatDoesItsWholeJobIsListedAsReady(t *testing.T) {
	for expected, change := range map[string]func(*inspection.MemberStatus){
		"ready":                      func(*inspection.MemberStatus) {},
		"standby":                    func(m *inspection.MemberStatus) { m.ProducerState = "standby" },
		"ready; max_block_size 1MiB": func(m *inspection.MemberStatus) { m.Parameters.MaxBlockSize = 1 << 20 },
		"repairing: 7 blocks missing, 2 repaired":        func(m *inspection.MemberStatus) { m.RepairBacklog, m.RepairedCount = 7, 2 },
		"not ready; light nodes cannot connect: timeout": func(m *inspection.MemberStatus) { m.IsReady, m.LightError = false, "timeout" },
	} {
		member := inspection.MemberStatus{IsReachable: true, Report: inspection.Report{IsReady: true}}
		change(&member)
		if state := describeMemberState(member, inspection.Parameters{}); state != expected {
			t.Errorf("state is %q, expected %q", state, expected)
		}
	}
}

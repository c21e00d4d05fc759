package light_test

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/light"
)

func TestNodeFollowsInSessionsThatFitItsBudget(t *testing.T) {
	const period, sessionBytes = 6 * time.Minute, 1 << 20
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		node := c.StartLightNode(light.Config{})
		if node.SetMonthlyBudget(light.MinMonthlyBudget-1) == nil || node.SetMonthlyBudget(-1) == nil {
			t.Error("SetMonthlyBudget accepted a budget below the minimum")
		}
		c.RequireNoError(node.SetMonthlyBudget(int64(30*24*time.Hour/period) * sessionBytes))
		getTraffic := func() uint64 { return node.GetStatus().DownloadBytes + node.GetStatus().UploadBytes }
		for start := time.Now(); node.GetStatus().BudgetSpent; time.Sleep(time.Second) {
			if time.Since(start) > period {
				t.Fatal("no session has started within a period")
			}
		}
		startBytes, height := getTraffic(), uint64(0)
		c.WaitUntil("the node follows", func() bool { return node.GetStatus().Subscribed })
		for ; !node.GetStatus().BudgetSpent && getTraffic()-startBytes < 3*sessionBytes; height++ {
			c.WaitForStatus(node, light.StatusAvailable, c.CertifyBlocks(height+1, height+1)...)
		}
		time.Sleep(30 * time.Second)
		if status := node.GetStatus(); status.Connections > 0 || status.OnDemand || !status.BudgetSpent || getTraffic()-startBytes > sessionBytes*11/10 {
			t.Errorf("status is %+v after %d bytes, expected an idle node after one session", status, getTraffic()-startBytes)
		}
		c.CertifyBlock(height + 1)
		if verdict, err := node.WaitForHeight(t.Context(), height+1); err != nil || verdict.Status != light.StatusAvailable {
			t.Errorf("WaitForHeight between sessions = %+v, %v, expected available", verdict, err)
		}
		c.RequireNoError(node.SetMonthlyBudget(0))
		c.WaitUntil("the node follows again", func() bool { return node.GetStatus().Subscribed })
	})
}

# Two processes with one key were never reported

- **Found by** the operator tester: a second storage node replaced 185 links in 20 s without a warning.
- **Cause:** only a connection from a node's own key was reported, and no node dials itself.
- **Fix:** a peer warns when a process whose link was replaced returns, or when it refuses a second producer, at most once a minute for each key.
  The warning is in the peers' logs and names the node. No cost.
- **Test:** `TestPeerReportsTwoProcessesWithOneKeyButNoRestart`.

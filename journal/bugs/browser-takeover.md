# A takeover in the browser could end the node, or lose a skip

**Found by** the clients tester, in Chromium and Firefox.

- A takeover during a 3 s outage of the site rejected every later call. It downloads the worker again, and any failure was final. A started
  node now repeats a failed download every 2 s, and gives up after three consecutive failures while the site answers.
  **Cost:** calls wait during the outage. **Test:** "takes over once … can be downloaded again".
- `skipBacklog` during a pause was lost in a takeover, because it is a flag in the worker's memory until the node connects. Tabs now pass it
  to the next worker, as they do the mode. It still does not outlive the last tab or a process. **Test:** "keeps a skip of the backlog in a takeover during a pause".
- With a `wasmUrl` on another host, a 10 s outage of the site still ended the node (found by the operator tester, who verified the first fix).
  The tab probed `wasmUrl` although `worker.js` had failed, so three failures counted as removed files. It now probes the server of the file that failed.
  **Cost:** none. **Test:** "takes over after an outage of the site during which the origin of wasmUrl answers".

# A throttled, interrupted or stalled download broke a takeover

- **Found by** the tester of wallets, with two tabs in Chromium.
- **Symptom.** After 10 s of status 429, the remaining tab's calls rejected for good. After a request without an answer, every tab hung, also new ones.
- **Cause.** Any status below 500 of the probe counted as evidence that the files were removed. The download had no timeout, and held the channel's lock.
- **Fix.** Statuses 408, 425 and 429, and a download of `light.wasm` that did not complete, are no such evidence. That download is repeated after 20 s without data, and that of the scripts after 10 s, then 40 s, and so on.
  A constant 20 s failed: Chromium keeps the stalled request, and its cache delays each later one by 20 s.
- **Cost.** Bundlers hide the scripts' URL, so three failures of them in a row while the probe succeeds still end the node.
- **Test.** The four "takes over after … in the download of …" in `web/test/light.test.js`, seen failing.

A later tester ended a node with three replies of 429 or 503 for `light.wasm` while the separate HEAD request succeeded. The download's own status now counts too, at no cost.
Test, seen failing: "takes over after status 503 in the download of light.wasm".

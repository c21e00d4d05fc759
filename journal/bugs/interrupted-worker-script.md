# Three interrupted downloads of worker.js ended a takeover

A wallet tester found it. A Worker does not tell why its script failed, and bundlers hide the script's URL, so three failures on a reachable site counted as a removal.

**Fix.** A proxy of the Worker constructor records the URL during that one call. From the third failure on, the page downloads the script itself:
an interruption restarts the count, and an error status or another content type ends the node. So do 30 failures of a script that is served, because its imports may be missing.
A page with a frozen global object keeps the limit of three.
**Cost.** One more download per such failure. **Tests.** "takes over after interruptions in the download of worker.js" and "rejects calls after a takeover if the site no longer has worker.js".

The fix's tester throttled an import of `worker.js` for 75 s, which reached the limit of 30. The page now also downloads the unbundled imports, five more per failure.
Test: "takes over after a long throttling of an import of worker.js".

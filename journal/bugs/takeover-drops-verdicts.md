# A browser subscriber missed verdicts in a takeover

- **Found by** a tester of clients: up to 7 verdicts in 3 of 8 takeovers during a catch-up. `listVerdicts` had them.
- **Cause.** A worker stores a verdict before it publishes it, and the next worker publishes no stored one. A later close of the channel would not cover a closed tab.
- **Fix.** Each client keeps the keys of the final verdicts that it knows. After a takeover it lists the verdicts and reports the others. The messages are unchanged.
- **Cost.** One `listVerdicts` per tab at its start, at each takeover, and whenever its keys have doubled, and one key per verdict.
- **Tests.** "reports each final verdict once if the previous worker stored it without publishing it", seen failing, and web/test/verdicts.test.js.

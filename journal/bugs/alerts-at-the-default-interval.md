# The alert rules assumed one instant and a scrape every 15 s

**Found by** an operator with Prometheus's default interval of a minute, and a certificate of 160 hours. Checking every rule showed four kinds of fault.

| Assumption | Effect | Rule now |
|---|---|---|
| A range of 1m or 2m has two samples | `DasnetCertificationStalled` never fired | Ranges of at least 4m, or a comparison with `offset` |
| All nodes are scraped at once | `DasnetHeadBehind` fired on a healthy network | Compare with the others' values of 90 s earlier |
| `increase()` sees every event | It misses events before the first scrape, in a gap, and after a restart with an equal count. The workaround `unless offset 5m` repeated an old critical alert 5 minutes after any failed scrape | One recording rule, `dasnet:events:recent` |
| Certificates last months | `DasnetCertificateExpiring` always fired | A quarter of the exported lifetime, at most 7 days |

Two Prometheus 2.42 servers with default settings, one for each rule file, scraped a devnet of 13 servers, a gateway and a light node, with a block every 2 s:

| Phase | Old rules | New rules |
|---|---|---|
| Healthy, 6 minutes | `DasnetHeadBehind` on 5 nodes | None |
| Half of the storage nodes paused | No `DasnetCertificationStalled` | It fires after 140 s |
| One invalid commitment | Fires after 50 s | Fires after 70 s |
| 7 minutes after the nodes resumed | `DasnetHeadBehind` on 5 nodes | None |

**Cost.** A stall is reported up to a minute later at short intervals. A new Prometheus reports a running node's earlier events once, because it cannot date them.

**Tests.** `alerts_default_interval_test.yml`, in which six of seven cases failed with the old rules. `TestPrometheusFindsEverySeriesOfTheAlertsAndTheDashboard` matches every selector against a running
network, and `TestDocumentsAlertsAndDashboardNameOnlyExistingMetrics` matches every name against the sources. The dashboard's queries are tested; Grafana was not available to render it.

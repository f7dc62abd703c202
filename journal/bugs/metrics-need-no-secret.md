# /metrics showed every tenant to anyone

**Found by.** A comparison of the documents: tenants are strangers, and each admin port served `/metrics` to anyone.

**How it showed.** A plain `GET` of a controller's `/metrics` listed each tenant's name, weight and use. An agent's, which no firewall keeps from that host's programs, gave their reads and writes.

**Cause.** Prometheus can't make the admin ports' encrypted calls, so that page was left open.

**Fix.** The series of tenants need a bearer token, which is an HMAC of the cluster's secret. `fairfetch metrics-token` prints it.

| option | why not |
|---|---|
| Trusting local peers | Tenants' programs run on the agents' hosts. |
| The secret itself as the token | It would cross the network, and the monitoring host would control every tenant. |
| A token for the whole page | The alerts on lost and degraded shards would go silent at the upgrade, and they name no tenant. |

**Test.** tests/python/test_metrics.py, for each kind of daemon. It replaces an expected failure that showed the names.

**Cost.** A scraper without the token loses the series of tenants. Whoever can read packets can read the token, as they can the blocks. A daemon's totals stay open.

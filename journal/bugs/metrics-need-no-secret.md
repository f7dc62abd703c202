# /metrics shows every tenant with no secret

**Found by.** A comparison of the documents: tenants are strangers, and each admin port serves `/metrics` to anyone.

**How it showed.** A plain `GET` of a controller's `/metrics` lists each tenant.

**Cause.** Prometheus can't make the admin ports' encrypted calls, so that page was left open, and the manual asks for a firewall.

**Options.** A bearer token that is derived from the cluster's secret would end it, and every scraper would then need that token. Trusting local peers would not, since tenants' programs run on the agents' hosts.

**Fix.** None yet.

**Test.** `MetricsSecretTest.AStrangerLearnsNothingOfTenants` is expected to fail.

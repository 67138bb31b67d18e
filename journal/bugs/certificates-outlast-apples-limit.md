# Gateways' certificates lasted longer than Apple's clients allow

**Found by** reading. No Apple client was tried, before or after.

**Cause.** Those refuse a server's certificate that is valid for over 825 days, and ours lasted 10 years.

**Fix.** A gateway's lasts 820 days, and `halyard credentials` renews it. From 60 days before the end the node logs a warning each day, and an alert fires.
Engines and operators keep 10 years, since no browser needs theirs, and an engine's restart moves its shards.

A gateway can't renew its own, since `ca.key` stays off the nodes.

**Cost.** Each gateway needs new credentials and a restart every two years.

**Test.** `OutsideTlsClientsTest`, `ExpiryWarningTest` and `alerts-test.yml`.

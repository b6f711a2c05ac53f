# wrong_clock_stops_tls_cluster

Group 4.5. Found by a model testing the operator's tools. Nodes whose clocks were a week behind refused every peer.

- **Cause.** OpenSSL checked the start of the certificate's span, a day before its making.
- **Fix.** Peers ignore that date. It protects nothing, since only the cluster's own authority signs.
- **Test.** `TcpNetworkTest.ACertificateMayBeAheadOfTheClockButNotBehindIt`.
- **Left as it was.** The end is still checked, as the manual says. So a node whose clock is past it, up to 820 days ahead, reaches no peer.

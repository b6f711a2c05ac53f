# Certificates, SIGHUP and other people's servers

## Reloading

SIGHUP ended a node, and a new certificate took a restart of each one.

The HTTPS listener keeps one context for ever, and its callback for the server's name swaps in the current certificate. So the event loop knows nothing of reloads. Links between nodes ask for the current context as they connect. Connections that are open go on.

A pair of files that parses can still part a node from its peers, so a reload also checks `node.pem` against `ca.pem`, as a client and as a server. It cannot know the peers' `ca.pem`. A start checks less, as before, since a node with an expired certificate should start and say so.

All threads block the signal and one waits for it. A handler would have interrupted calls in any thread.

## Who gets the company's certificate

| Option | Outcome |
|---|---|
| It replaces `node.pem` for all clients | Every sender that trusts `ca.pem` stops |
| It wins for the names that it has | The same, as soon as it is a wildcard |
| Clients that offer HTTP/2 get it | So do curl and Prometheus |
| A second port | One more listener, and one more hole in the firewall |
| **It is for names that `node.pem` lacks** | No client that worked sees a change. One that could never be shown is refused |

## libcurl

It replaced our client for webhooks, and serves sign-in too. Its libraries cost each start of a command 13 ms of processor time (14 before and 27 after, by `perf stat -r 20 tidecp --version` on a busy machine), and a node about 3 MB of shared pages.

libcurl sends even loopback through a proxy. That would have cut off an Alertmanager on the same machine at the upgrade, so loopback is excepted. Given a file of authorities, it also goes on trusting the system's folder unless told not to.

## Control groups

A quota is rounded up, since 1.5 cores' worth of time needs two threads. `memory.high` counts as a limit because the kernel stalls a process there, which its peers take for a failure. Both are read once, at the start, and were tested only on files that the test lays out.

## The dashboard

Its test has a real Prometheus scrape a node, and wants data from every query. It has not been opened in Grafana, which neither Debian nor conda-forge offered.

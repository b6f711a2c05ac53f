# The journal

Each page has one decision: the problem, every option with its numbers, and what failed. A page tells of its own time, and the [manual](../README.md#documentation) of today's product. [bugs](bugs) has a file for each bug.

## Where the time goes

- [Where the time goes](where-the-time-goes.md)
- [The full size on 48 machines](the-full-size.md)
- [Four billion nonzeros on 1,000 nodes](four-billion-on-1000-nodes.md)
- [A rehearsal on 1,000 nodes](rehearsal-on-1000-nodes.md)
- [What bounds one machine](one-machine.md)
- [The work of a core in 0.6.0](work-per-core.md)
- [Whether the gain is general](other-loads.md)
- [What the fixes since 0.6.0 cost](cost-of-the-fixes.md)
- [A day of the full feed](a-day-of-the-feed.md)
- [Thirty billion nonzeros on 64 cores](full-load.md)
- [The full load at a tenth of its size](rehearsal.md)
- [The figures of release 0.8.0](figures-of-0.8.0.md)
- [The figures of release 0.6.0](figures-of-0.6.0.md)
- [The figures of releases 0.4.0 and 0.5.0](figures-of-0.4.0.md)
- [The figures of release 0.3.0](figures-of-0.3.0.md)
- [The baseline](baseline.md)
- [Release 0.4.0 beside ALTO-stream](peers.md)
- [The standard stream](standard-stream.md)
- [The benchmark's audit](audit.md)

## The search and the 2%

- [The search on a core](search-on-a-core.md)
- [Checks on cores](checks-on-cores.md)
- [The search, where there is no gap in rank](search.md)
- [Refreshes](refresh.md)
- [Why random starts won, and one move in their place](escapes.md)
- [Which moves the search needs, and who pays for them](moves.md)
- [Refits for decisive patterns](decisive-patterns.md)
- [An inventory of what the model leaves out](inventory.md)
- [Looks: reading a large tensor less often](looks.md)
- [Probing the open bins, and expiry with no sweep](open-bin-probes.md)
- [Nonnegative factors](nonnegative.md)
- [An independent nonnegative refit](nonnegative-refit.md)
- [Studies of the fit, up to release 0.5.0](fit-studies.md)
- [The core](core.md)
- [A refresh in few passes](few-passes.md)
- [The 2% in 0.8.0](the-two-percent-in-0.8.0.md)
- [Recruits, and looks that sweep](recruits.md)
- [Why threads did not shorten a refresh, and when a loop calls a helper](threads-of-a-refresh.md)
- [What a core may clear](what-a-core-may-clear.md)
- [The judge of the fit](judge-of-the-fit.md)
- [A core at full size](a-core-at-full-size.md)
- [The passes of a refresh](passes-of-a-refresh.md)

## The gate and the pace

- [Checks beside refreshes, and one owner of the pace](pace.md)
- [The gate](gate.md)
- [The gate's bound](gate-bound.md)
- [What the gate costs](gate-cost.md)
- [The gate through a failure](gate-through-failures.md)
- [When batches are admitted](admission.md)
- [Versions come as seldom as freshness allows](pacing.md)
- [Loading billions of entries](bulk-load.md)
- [What a small batch sets off](batch-traffic.md)
- [Knowing a load when it is refused, slow or interrupted](knowing-a-load.md)
- [Probes beside a long look](probes-beside-looks.md)
- [One refresh for a version](one-refresh-a-version.md)
- [Overlapping a load, and sending less of it](overlapping-a-load.md)

## Rounds and rows

- [Rounds and the cache](rounds-and-cache.md)
- [Cheaper rounds and flushes](cheaper-rounds.md)
- [The hops of a calm round](calm-rounds.md)
- [Hubs](hubs.md)
- [Changes that wait](waiting-changes.md)
- [Rows that keep up: open sums](open-sums.md)
- [The flush runs beside the rounds](flush-beside-rounds.md)
- [The kernels](kernels.md)
- [Row traffic](row-traffic.md)
- [Rows and versions](versions.md)
- [How a pin is kept](keeping-pins.md)
- [Reading rows: what they mean, and how fast](reading-rows.md)
- [What rounds and flushes still cost, and what caps a large node](upkeep-of-rows.md)

## Cells and files

- [How a node stores cells](cell-storage.md)
- [Paying once for a cell](count-table.md)
- [Entries in 32-bit columns](packed-entries.md)
- [What an entry costs on its way to the store, and in the kernel](socket-to-store.md)
- [A review of 0.3.0's data path](review-of-the-data-path.md)
- [A file for sealed cells](sealed-files.md)
- [Files of nine million labels](many-labels.md)
- [Sealing, restarts and moves](sealing.md)
- [Writing a sealed bin once](write-once.md)
- [The open bin as a chain](chained-saves.md)
- [Cells of one version](cells-of-one-version.md)
- [Large objects, and repair from fragments](objects.md)
- [Erasure coding](erasure-coding.md)
- [Repair is a checkpoint](repair-by-checkpoint.md)

## Placement

- [Partitioning](partitioning.md)
- [Balancing each round](arriving-balance.md)
- [Shares by speed](shares-by-speed.md)
- [Freshness while a node joins or leaves](moving-tiles.md)
- [Room for any minority, and nodes of unequal size](room-for-a-minority.md)

## Memory and disk

- [A node's memory in a large cluster](memory.md)
- [Refusing before the memory limit](memory-limit.md)
- [Prices, budgets and spilling](memory-budgets.md)
- [Sixteen bytes of disk, and when to save](disk.md)
- [The memory of a load](memory-of-a-load.md)
- [The margin of small nodes](margin-of-small-nodes.md)
- [The memory of requests](memory-of-requests.md)
- [A reserve on the disk for spilling](spill-reserve.md)

## Retention and the history

- [Two clocks for expiry](two-clocks.md)
- [Newer traffic must outweigh what it expires](weighing-expiry.md)
- [Retention takes everybody's word](agreed-retention.md)
- [Gaps in the traffic, and a full cluster that deletes nothing](gaps-and-pressure.md)
- [A history that only the ledger knows](history.md)
- [A month of history that can be used](history-index.md)
- [Queries](queries.md)
- [The first rows of a result that is too large](first-rows.md)
- [Expiry is decided once, and checked again](one-expiry.md)

## Agreement and the ledger

- [The control log](consensus.md)
- [Agreement by counting](agreement.md)
- [Checking the rule of agreement](model-checking.md)
- [What the ledger remembers, and what readers cost](ledger.md)
- [The ledger as books, and the end of protocol 4](books.md)
- [One answer to whether the data is safe](safety.md)
- [Destruction needs proof](destruction.md)
- [Which rollbacks can be seen](unseen-rollbacks.md)
- [Staleness across restarts](staleness-across-restarts.md)

## Failures

- [Surviving a worker's loss: attempts over immutable state](attempts.md)
- [Recovering only what was lost](failover.md)
- [Bringing back a lost node's tiles](lost-tiles.md)
- [Recovering only what a round needs](arrears.md)
- [A recovery that does not depend on what is stored](recovery-at-any-size.md)
- [Noticing silence in a second](pulses.md)
- [When a slow node is worth losing](slow-nodes.md)
- [Judging a node by the work that it finishes](half-broken.md)
- [Stopping a node on purpose](planned-stops.md)
- [Writing through a long outage](long-outages.md)
- [Bad links, overload and a slow node](under-stress.md)
- [Nodes that leave and return](false-alarms.md)
- [Congestion that was taken for faults](congestion.md)
- [Loading 1,000 nodes](loading-a-thousand-nodes.md)
- [Jobs beside a feed on 1,000 nodes](jobs-beside-a-feed.md)
- [Decoding once, for all readers](decoding-once.md)
- [Losing a machine of a sparse cluster](losing-a-machine.md)
- [Judging a link by the traffic that it must carry](bad-links.md)

## Backups and upgrades

- [Backups of a running cluster](backups.md)
- [Seeing a restore, and numbering after it](restores.md)
- [A restore is born a trial](trials.md)
- [A copy is another cluster](copies.md)
- [One lineage](lineage.md)
- [Upgrading one node at a time](rolling-upgrades.md)
- [One release computes at a time](one-release-computes.md)

## Messages, threads and reads

- [Towards a thousand nodes](thousand-nodes.md)
- [Exchanges between workers](exchange.md)
- [One router, over a topology that the simulation shrinks](router.md)
- [Sending a team's small message again](resent-parcels.md)
- [Concurrency, and the two Envs](concurrency.md)
- [Having the compiler check the node's lock](node-lock.md)
- [HTTP: an event loop, and threads only while a handler runs](http.md)
- [Readers](readers.md)
- [Exports, deep lists of labels, and Python's addresses](client-speed.md)
- [The fixed costs of a cluster](fixed-costs.md)
- [Receipts: a lost message costs a resend](receipts.md)

## Counting each row once

- [Collectors: each row once, with no state](collectors.md)
- [Sending a log once: the cursor](cursor.md)
- [Cursors in the ledger, and forgetting them](forgetting.md)
- [Knowing a piece of a log: landmarks](landmarks.md)
- [Rotation](rotation.md)
- [Unfinished lines](unfinished-lines.md)
- [Knowing which open connections were counted: the roster](roster.md)
- [Connections whose earlier rows are out of sight](forgotten-connections.md)
- [Records and connections](records-and-connections.md)
- [A third outcome for a row: unsure](unsure-rows.md)
- [Unsure cells in the cluster](unsure-cells.md)
- [Rows that no hash proves are unsure](unproven-rows.md)
- [Unsure rows against a second generator](unsure-rows-tested.md)
- [Kafka: each message once](kafka.md)
- [Kafka: accounting for every offset](kafka-gaps.md)
- [Fields that were not read](exporters-fields.md)
- [The speed of `ingest` on one large log](ingest-speed.md)
- [A clock for each device](a-clock-for-each-device.md)
- [Late records, and the gaps that they hide](late-records.md)
- [Separate followers](separate-followers.md)
- [The speed of ingest after the fixes](speed-of-ingest-after-the-fixes.md)
- [What a cap forgets becomes doubt](forgetting-becomes-doubt.md)
- [Routers in different partitions](routers-in-different-partitions.md)
- [One log, any token](one-log-any-token.md)

## Findings and patterns

- [Findings count cells](findings.md)
- [Counting findings by the rules](exact-findings.md)
- [Evidence in place of thresholds](scored-findings.md)
- [A judgement changes only a score, and a cap only the time](only-the-score.md)
- [More attack must not hide the attack](more-attack.md)
- [A listed scan is held](held-scans.md)
- [Surveys that follow the change](incremental-surveys.md)
- [One pass for a full survey](one-pass-surveys.md)
- [Holding 125,000 findings](many-findings.md)
- [Known-good entries](known-good.md)
- [A status, an owner and notes for each finding](triage.md)
- [Events](events.md)
- [Forwarding events](forwarding.md)
- [Decompositions and campaigns](campaigns.md)
- [Campaigns are found by targets](campaigns-by-targets.md)
- [Patterns of what is new](patterns.md)
- [Attacks with no rule, for the generator](attacks-with-no-rule.md)
- [Hosts that behave like a given one](similar-hosts.md)
- [Why a full survey still reads the window](surveys-and-the-window.md)
- [Surveys on large teams](surveys-on-large-teams.md)
- [Exceptions to the rules of findings](exceptions-to-the-rules.md)
- [Patterns follow from the stored cells](patterns-from-cells.md)
- [A search for patterns reads a cell once](reading-a-cell-once.md)
- [The other callers of a scan's hosts](other-callers.md)

## Sites, access and the console

- [Sites](sites.md)
- [Sites by exporter](site-map.md)
- [The table of networks](networks.md)
- [A token for each person, and a log of what they did](named-tokens.md)
- [Tokens that are bound to sites](bound-tokens.md)
- [The console with its certificate checked, and in Firefox](console-in-browsers.md)
- [Staleness in the console](console-staleness.md)
- [Arguments that were ignored](arguments.md)
- [Errors have codes, and refusals have causes](error-codes.md)
- [Sign-in through an identity provider](sign-in.md)
- [Certificates, SIGHUP and other people's servers](reloading.md)
- [A customer's view is built from its own hosts](bound-views.md)

## Tests and checks

- [Tests that changed since 0.8.0](changed-tests-since-0.8.0.md)
- [Simulating whole nodes](simulation.md)
- [Checking the promises from outside](promises.md)
- [Fuzzing the decoders](fuzzing.md)
- [The stages of CI](ci.md)
- [The time that a build takes](build-time.md)
- [The size of the source in 0.8.0](size-of-the-source.md)
- [Tests that fail by chance](chance-failures.md)
- [A rare fault gets a test of its own](rare-faults-in-random-seeds.md)
- [Reviews of the tests that changed](review-of-changed-tests.md)
- [The code against the manuals of what it uses](dependencies.md)
- [The independent check of release 0.6.0](check-of-the-release.md)
- [A check of the cheaper paths](check-of-cheaper-paths.md)
- [The independent check of files, history, backups and queries](check-of-files-and-history.md)
- [The independent check of large tensors and quick recoveries](check-of-large-tensors.md)
- [The independent check of release 0.8.0](check-of-0.8.0.md)

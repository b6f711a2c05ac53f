# new_clients_of_once_quiet_server_get_zeros

Found by a model testing the fixes of the fit. New clients of a server that has just joined a service get rows of zeros in the version that covers them.

- Promise: MO5 (a new host gets its row in the same round).
- Trigger: plain use with default settings, in a tensor of over a million cells. A host that only stray flows had named becomes one more server of a service, and gets a row in that round. The next batch has 360 new clients of it. In the control the server is a host that was never seen. It tries ten, since a flush between the two batches hides it.
- Cause: the fix of fit/new_hosts_of_last_hours_flood_get_zeros judges labels anew only after a refresh or solve_hosts() (src/cp/update/hosts.cc). A plain round can make a row grow too, and it keeps the last flush's verdict that the label is silent. So Part::keep() in src/cp/update/sift.cc takes the server's row for zeros until the next flush.
- **Fix.** A round reads every cell that has an unjudged label, whatever the verdicts on its other labels. Judging rows anew in each round would not do: a member that does not name the server in that round would keep its old verdict.
- **Cost.** Rounds fetch the rows of new hosts' silent peers. On one member, those of the standard stream took 0.96 microseconds an entry before and after. Traffic between members was not measured.
- **Test.** `WaitingTest.NewClientsOfAServerThatWasSilentAtTheLastFlushGetRows`.

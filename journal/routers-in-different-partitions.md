# Routers in different partitions

## The problem

A topic that is keyed by exporter puts two routers of one path into different partitions, which may have different consumers. Each counted the flow. With asymmetric routes, a reply between like ports counted as a call, and its server was listed as a scanner.

## Options

| Option | Why, or why not |
|---|---|
| Any lone flow is unsure if a topic has several exporters | Routers of different networks would lose their findings |
| Sample the topic, and doubt the interfaces of the higher partition that had a copy | Where rows name no interfaces, it hides every attack that only the second router sees. A live topic has no sample at first |
| One table for a process's readers, where the first one wins | Other consumers are not in it, and after a crash both may yield |
| Each reader merges the other partitions into its own rows | Eight partitions are parsed eight times each. Two readers may merge a live end in different orders, and both drop a flow |
| **Each consumer reads all partitions once more, and the earliest message wins** | Chosen |

Only the last was built. Messages are ordered by timestamp and partition, which every consumer sees alike, also after a restart. A record is left out only for an earlier one that was seen, so two can never yield to each other. A miss counts twice, and loses nothing. That was too little: [a poller's calls](bugs/partitions_drop_each_others_calls.md) and [calls between like ports](bugs/like_ports_in_two_partitions_are_lost.md) were lost, until each record stood for one copy only.

The *lookout* has a thread for each partition, which stays a few seconds ahead of the slowest reader. So a consumer's readers go through a backlog together, and one table of half an hour or six million records serves all. If it has had no room, or a partition cannot be read for 10 s, the observers that have had copies get unsure rows. A message is judged a second after its timestamp, so that its opposite and any earlier copy have arrived.

It also sees when the key is not the exporter. The first rule for that was one router in two partitions. That doubted topics that are keyed by a hash of the connection, which are exact, and four tests of faults showed it. The evidence is now one router's different records of one connection.

## Cost

480,000 of pmacct's rows in eight partitions of librdkafka's mock, by `--dry-run` on four cores, three alternate runs each:

| | Processor seconds | From the first entry to the last | Memory |
|---|---|---|---|
| 0.8.0 | 1.8 to 2.3 | 0.7 to 0.8 s | 0.26 to 0.45 GB |
| Now | 3.9 to 4.0 | 1.0 to 1.5 s | 0.56 to 0.60 GB |

Each consumer fetches and parses the whole topic once besides its own share, so more consumers no longer divide that part. A topic of one partition, and rows that name no router, such as Zeek's, pay nothing.

## Limits

- A message that reaches the brokers over a second after its timestamp may be the earlier of two whose later one has counted.
- A reply between like ports counts if its request is stamped over a second later.
- A reply in another partition is stored as unsure, beside its request.

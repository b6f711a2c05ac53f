# Sites

**The problem.** A provider's customers use the same private addresses, and the tensor had one row for all of them. Four sites with 25 harmless targets each added up to a scan.
A site's host needs a key of its own, and keys have 128 bits, all of which IPv6 already uses. A unique local address alone takes 121.

## The key

    high: fff0:71de (32 bits) | site (16) | subnet (16)        low: the address's lower 64 bits

The ledger numbers each site, and each private /64 of a site, in the order of arrival. IPv4 is subnet 0. A batch's node proposes the missing numbers before the batch, so any
log, snapshot or backup that has a key also has its name. Numbers are never reused. Nothing below `serve` had to change: to the tensor these are IPv6 hosts.

The options were compared on paper. Only the last was built.

| Option | Why not |
|---|---|
| A wider key, or a fifth mode | Every stored format, hash and kernel changes, and existing clusters would need rewriting. A fifth mode also splits public hosts' traffic by site. |
| The name inside the key | About 15 characters fit beside a private IPv4 address, with no room for a mark, and none beside an IPv6 one. |
| A hash of the name as its number | It would parse with no ledger, and give equal digests in separate clusters. But showing a key still needs the names, IPv6 still needs numbered subnets, and 32 bits collide with a chance of 1% among 10,000 sites. |
| A number for each /48, so that more networks are one range of keys | It leaves 16 bits for the mark, so one random address in 65,536 would be refused. |
| `::SITE:a.b.c.d`, which `tensor::Labels` packs into 6 bytes | It takes addresses such as `::1:a00:1`, which are what small integers become, and has no room for IPv6. |

## What it cannot do

- **Some addresses have to be given up**, since every 128-bit value was an address. Those in fff0:71de::/32 are refused, in batches and as rows of logs. They are multicast with a reserved flag and
  the reserved scope, so no network carries them, and a random address is one with a chance of 2e-10. If an earlier release stored one, it is shown as it was, unless its next 32 bits are a site and subnet in use.
- **Subnets are limited**, because the ledger is in every node's memory. A flood with random IPv6 sources makes a new private subnet of every hundredth row or so. Refusing such a batch would let an attacker stop
  a collector, so past the limit those hosts get [hashed keys](bugs/ipv6_flood_merges_sites.md). A site that is full stays full, so a resend gets the same keys. Each site is sure of IPv4 and 16 subnets.
- A batch with only public addresses is the same under any site, so its resend under another is no conflict.
- Two clusters that got their sites in different orders have different `cell_digest`s for the same rows. A backup must carry the book of sites, and be restored before any site is added.

## What it costs

One node at rank 4 took 10 million rows in 200 batches, as 200 sites, and as 200 separate /16s with no site: 5.8 million cells and 388,000 sources. Two runs, on a busy machine.

| | 0.5.0 | No site | 200 sites |
|---|---|---|---|
| Until all is acknowledged | 5.0 s, 3.1 s | 5.0 s, 3.4 s | 4.0 s, 3.1 s |
| Processor time until it is published | 15.5 s, 22.0 s | 15.0 s, 13.5 s | 13.7 s, 15.5 s |
| Cells and their labels | 32.5 MB | 32.0 MB | 40.0 MB |

The times differ by less than the runs do. The memory is real: a site's host takes the 16 bytes more of a long key, on each node that names it. If that matters at scale, `tensor::Labels`
could give the most common upper 96 bits short codes, with no change of format.

On three nodes, 50 senders took 24 s for the first batches of 5,000 sites, each with a new IPv6 subnet, and 21 s for their second batches.

## A public source's scans, site by site

A public source that tried 25 ports, or 100 scattered hosts, at one site had its scan ended once it was an ordinary client at another: both rules divided by its fibres at all sites.
The screen's vote, the nominations and the tripwire's sample did the same, and a public host that one site's clients made busy hid another site's scan of it.

Now a source's fibres at each site are judged by themselves, and so are those with no site. A public host's cells are counted for each site of its callers, under hashes, in half a byte to a byte for each stored cell, and only once a source has a site.

- Before, hosts with no site added to those of each site. That was dropped: a flow between two public hosts keeps no site, so another site could still have ended the scan. The price is that 40 hosts of a site and 30 public ones are no scan by a public source.
- `Targets` are stored in control records, so a site that is swept whole is a key among `networks`, and no new field. Setting `is_anywhere` would have put other sites' probes into the finding.
- With no site, `survey_bench 10000000` on a busy machine gave 58, 62 and 78 ns a cell for a full survey before, and 60, 66 and 75 after. Data with sites was not timed.

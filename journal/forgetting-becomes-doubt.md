# What a cap forgets becomes doubt

## The problem

A reader forgets connections when it has three million, and hands only 32,768 to the next run. 0.8.0 noted the loss of some open ones, and of nothing else. A forgotten connection's last ACK or keep-alive then counted as a probe, and its copy from a second router as a call: 3% and 54% too many in two scripts, with no row unsure.

## The rule

Each place that drops a connection says what kind it was and when it ended. The next record that it could explain is unsure.

| Forgotten | Unsure |
|---|---|
| A flow that only times tie together, or a begun session | A long record with no flags or a lone end, as after a gap |
| A closed TCP connection | A bare ACK within 20 s of it |
| An open one | A bare ACK within a day |
| One that another router may yet report | A first record that ended as early, if the feed has shown copies |
| A session that counted at its end | A beginning of that time |

Twenty bare ACKs from one port or to one host still count, so an ACK scan stays a finding. A NAT's keep-alives to many hosts no longer pass for one.

## Options

| Option | Why, or why not |
|---|---|
| Larger caps | Some feed passes any of them |
| Only doubt | In the script, the last ACKs of 15 s at each seam would be unsure, which is 3% of a complete feed |
| Always hand on the last 330 s | Each run of a busy router would store a full roster, which takes about 10 s on one node |
| **Hand on recent connections where last ACKs or copies have shown, and doubt the rest** | Chosen. The script's 88,000 connections count 88,000, with none unsure |

The first version kept the latest forgotten end as one time for all devices. One fast router then put it at every other's present, and their late records were all unsure. It is now an age, which each device takes from its own clock.

Copies that one log had no room for went to the compact list of starts only if the routers had separate files. They now do whenever the log has several observers.

## Cost

A busy feed with last ACKs or copies stores larger rosters, up to the full 32,768. At 100 calls a second, the script with three piped files takes 17 s in all. A live input holds the rows behind a bare ACK or a lone flow between like ports for 2 s.

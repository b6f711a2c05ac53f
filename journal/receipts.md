# Receipts: a lost message costs a resend

## The problem

A team's chunks were never acknowledged, and only parcels of up to 16 KiB were sent again. So one lost chunk ended the attempt, with every job in it, and the next attempt repeated the traffic that had caused the loss.
[On 1,000 nodes](four-billion-on-1000-nodes.md) that threw away a refresh of 236 s, and kept 501 nodes from catching up. On one machine, resets at 8 of 17 nodes gave no version in 75 s.

The simulation could not show it: each lane had a link of its own, and no queue was bounded. It now has both, and links that break or jam. In `LostMessages`, 37 nodes with a sparse topology take a load while one message in 200 breaks its connection. The old code lost its attempt in 6 seeds of 6, and the new in none.

## The design

`net/streams.h` has the protocol. These are the choices in it.

| Choice | Why | What else was weighed, on paper |
|---|---|---|
| A stream is one peer, lane and attempt | A job's last chunks outlive its team, and their receipts ride on the next job's | A stream for each team needs a closing message to every peer of every job |
| No timer resends. The sender asks, behind its chunks, and resends what the answer lacks | A full link delays the question as much as the chunks, so congestion causes no resend | A timeout would add traffic just when links are full |
| A broken connection makes the sender ask at once | The network knows of the loss, so nobody need wait for a ping | Sending all kept chunks again could repeat for ever on a link that keeps breaking |
| The sender says when it wants a receipt: at half a window | Small rounds never get there, so they gain no message | A receiver cannot know its sender's window |
| Half of the bytes are divided among the streams, and half are common | No stream waits for another, and a lone transfer still gets 4 MiB | One limit for all lets a few slow receivers stop the rest |
| End to end | A helper's queue and connections lose messages too | Resuming each connection would cover calls as well, but not helpers, and 0.8.0 could not take part |

The bound is 2% of the memory limit, and 256 MiB at most. A stream never gets less than 32 KiB. The network's queue holds a second copy of what has not left yet. Before, it held up to 4 MiB for each peer, with no bound on the sum.

A team now ends only if a member is silent, has left or restarted, or gets no chunk through. The last takes one silence if its chunks are known to be lost again and again, and otherwise four.

This made two other things possible. In a wide cluster, a member whose pings go unanswered looks for a way round within the attempt. And connections no longer need the longer timeout that probes used to grant to sound links, so that code is gone, with the copies of small parcels and the word `Finished`.

## Calls

Saves and recoveries also use calls, which waited 15 s and more for a lost request, and then left its node out. A call that may be served twice is now repeated in the same way as a chunk: the caller inquires along the request's path, and the server answers only if it does not have the call. Inquiries begin once no answer at all has come for 0.5 s. The deadlines in `objects/` count from the last answer.

## What it costs

| | Before | After |
|---|---|---|
| The most messages of a node in five calm rounds, simulated on 16 nodes | 97, 111, 119, 97, 105 | The same |
| On 64 nodes | 207, 177, 180, 179, 176 | The same |
| Hops in a row, on 16 and 64 nodes | 12 and 13 | The same |
| Processor time of a round outside jobs, summed over 17 processes, in three runs side by side | 293, 305 and 303 ms | 310, 313 and 286 ms |
| Processor time of loading 3M entries on five nodes, likewise | 8.4, 9.9 and 8.7 s | 8.8, 8.6 and 8.2 s |

The processes shared six cores of a crowded machine, so the times show only that there is no large change. Each chunk is copied once more, and has three more numbers in its header. A node that codes a span holds its chunks twice until they are answered, which is up to 32 MiB more.

## What receipts alone did not do

With receipts and nothing else, resets at 8 of 17 nodes still gave no version for 30 s on end. Stripes, admissions and the control log have their own timeouts, and those were hit all the time. Such nodes must be [left out](bad-links.md).

## Wrong guesses

- **That a window could be sized when its stream is first used.** The first receivers of an exchange then got the windows of a node with few peers, and the queues passed the bound. A step now announces all its streams first.
- **That one patient deadline would do.** A node that lost only its team's larger messages then held versions up for over 40 s. A loss that has been proved eight times needs no patience.
- **That the first echo of a new search could be taken.** A helper's echo sometimes beat the direct one from a peer that had only paused, in one or two simulated runs of six. A helper is now taken one search later.

## What stands in the way

None of this has run on separate machines. A job that fails for another cause still ends the attempt. A batch that a node hands to its writer, and a query's calls, are not repeated, so a loss there costs the client a retry.

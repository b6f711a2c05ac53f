# Judging a node by the work that it finishes

Up to 0.4.0 a node was judged by small probes and by its computing time. A wrong MTU, a hung disk, a slow link or frequent pauses passed
both, and the leader started the same attempt for ever. `cluster/leader/setbacks.cc` holds the rules that came of that.

| Evidence | Rule | Why so |
|---|---|---|
| TCP has timed out twice on one packet | That link's probes are padded to 9 KiB until one is answered. | The link then looks cut, and the search for a linked majority does the rest. Padding every probe would cost 2 MB/s a node at 64 nodes. |
| Round trips of probes, and time overslept | A worker far above the median is barred, but only while versions are overdue. | A distant node that harms nobody should keep its tiles. The worst of 16 samples is dropped, so one pause counts for nothing. |
| The age of the oldest unsynced fragment | A worker far above the median is barred at once. | Versions may flow meanwhile, while its memory fills. |
| A parcel was sent and never came | It counts as an accusation, if the attempt had not published. | Any link loses a message now and then. |
| A worker is lost in two attempts that had not published | It is barred. | Losses in fruitful attempts are left alone, so that restarts cost no bar. |
| Two attempts in a row have not published | The next takes no new node, unless it is needed. | Nodes that pause in turn each looked available at the wrong moment. |
| Four have not, with no cause known | Workers are barred in turn. | It finds what nobody thought of. It is skipped while the data itself is the trouble. |

Every limit on time lies on top of four times the median voter's figure, so load that slows all bars none.
A leader that is barred for its delay or its disk steps down.

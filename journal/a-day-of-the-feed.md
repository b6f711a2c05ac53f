# A day of the full feed

The target is 90 billion nonzeros in a window of 24 hours, on 64 nodes. That is 1.4 billion a node.

## The rehearsal's question

Sealed files have run on several nodes only with under 100M cells each. One machine has neither the disk nor the cores for more: nine nodes of a billion need about 140 GB.

**With a billion nonzeros on each of nine machines in three zones, does the load end, and at what rate, memory and disk? Does the feed then hold across an hour's end?
How long do the losses of one machine, two and a zone take, and a restart of all?** Nine is the smallest cluster that has three zones and survives one of them and another node.

## The second question

Nine machines had the right share of cells, but a tenth of the hosts and of an hour. **On 64, does an hour of 3.8 billion cells fit, with its rows and surveys, and is the load quick enough for a whole day?**

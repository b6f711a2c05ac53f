# A thread for each HTTP connection

**The problem.** A PUT waits up to a round for its acknowledgement, and a read may wait on peers. The node's calls block, so an
event loop would need a pool of the same size behind it. Each connection has a thread, up to 4,096, and Beast's blocking calls run
over a socket with deadlines. The event loop was not built. With 400 readers at a request a second on three idle nodes, p50 was
1.4 ms and p99 16 ms, on a machine busy with other work.

**Memory.** A body can decode to many times its size, so bodies and decoded entries have separate budgets, and room is taken before
either is read. A request that finds no room gets 503, not 429: it has not been read, so it may be the resend of an admitted batch.

**Floats.** A factor prints in the shortest text that reads back as the same float32. Readers such as NumPy parse a double first. Of
all positive floats, exactly one, 7.038531e-26, then narrows to its neighbour (checked exhaustively), so that one prints in full.

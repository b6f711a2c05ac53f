# slow_name_blocks_all_dials

Group 4.5. Found by a model testing storage and links. With a dead node's name taking 20 s to fail, two live nodes took 21 s to find each other. They now take 3 s.

- **Cause.** Asio runs all look-ups of a context on one thread.
- **Fix.** `Whereabouts` looks a name up on a thread of its own, and after 200 ms or a failure goes on with the last answer.
- **Test.** `Whereabouts.*`.
- **Cost.** A short-lived thread for each dial by name.

# ready_node_behind_cut_link_takes_no_batch

Found by a model testing cut links. One of three nodes had lost its link to another. It was ready, and failed every batch.

- **Cause.** A node that was left out did not store its own fragment, and waited for the peer that it could not reach.
- **Fix.** Such a writer uses itself and the nodes that it reaches. It is also not ready, since it cannot answer queries.
- **Test.** `Links.TheEndOfACutLinkThatIsLeftOutIsNotReadyAndStillTakesBatches`, which sends batches whatever the node says.

# unpinned_version_unreadable_after_removal

**Found by:** a model that recorded and checked histories

**Open.** After a removal, old unpinned versions got 503, saying that no holder answered, with no fault under way. It has no script, and was not traced or tried on 0.4.0.

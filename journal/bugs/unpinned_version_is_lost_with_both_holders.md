# unpinned_version_is_lost_with_both_holders

**Found by:** a model that recorded and checked histories

**Open.** An unpinned version gets 410, or 503 under the name `latest`, when both holders of some of its rows fail, though they are a minority. Only a pinned version is in the fragment store. 0.4.0 has it too.

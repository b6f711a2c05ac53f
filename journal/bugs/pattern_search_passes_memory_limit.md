# pattern_search_passes_memory_limit

Found by a model that tested 0.8.0. A backlog of background scans took a node with a limit of 160 MB to 268, and again at every start.

- **Cause.** The root held 8,000 patterns, each twice and with up to 768 labels, before it trimmed them, and then by number alone. One period's claims had no bound in bytes either.
- **Fix.** After each period the tracker keeps twice what the list may hold, in bytes and in number. The root also prices each burst by its births, and lets a period claim sixteen times the list's bytes. A burst that does not fit is passed over, so smaller ones still get in. The script's node now peaks at 86 MB.
- **Cost.** Only one list outlasts a search, so a backlog now keeps no fewer candidates than a live feed did. A small node judges fewer wide bursts in an hour: about 670 of 260 probes each, where its list has room for about 85.
- **Not bounded:** one anchor's claims at thousands of sites, at about a kilobyte each.
- **Test.** `test_a_backlog_of_background_scans`, which took 206 of 130 MB before.

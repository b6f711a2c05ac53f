# Staleness in the console

**The problem.** The header was drawn only after all of a page's requests had succeeded. On a node that is cut off, a finding's page drew its figures, and then failed
on cells that dead nodes owned, so the header said "Connecting" for good.

The header has two parts now, with separate sources. The node's condition comes from each poll, and waits for nothing else. The version and its bound are those of the oldest
figures that may be on screen: a blank page takes the version before it draws, and a drawn one only after it has drawn whole. Showing the newest version at once was simpler,
but would call a page fresh whose redrawing keeps failing.

Looking for other ways to miss staleness found four:

- Cells are read once, and stayed under a header that said "fresh". They now state their own bound once the page has passed their version.
- A node that stopped answering stayed green for 10 s.
- `performance.now()` stands still while a laptop sleeps. The larger of the two clocks' differences counts now.
- No poll ran while text was selected. The page still stands then, but the node's condition is asked for.

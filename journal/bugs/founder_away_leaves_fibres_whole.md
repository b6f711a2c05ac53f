# founder_away_leaves_fibres_whole

**Found by:** a model trying to break the fixes to removals and balance

**How it showed:** A founder crashed as `init` ended. With all nodes back, one fibre of 60,000 cells stayed on one node.

**Cause:** The [new positions](long_fibres_are_never_balanced.md) need protocol 5 before the first batch, and the
protocol is unknown until every founder has started.

**Open:** No fix was tried. `init` hears from every founder, so it could record their protocol.

**Test:** Its script in `tests/known_issues/`.

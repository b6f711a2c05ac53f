# long_fibres_are_never_balanced

**Found by:** a model testing cells and memory

**Open.** A cell's position leaves out its last mode, so a tile cannot be cut inside a fibre. Positions are stored, so a
fix needs a migration. None was tried.

**Test:** Its script in `tests/known_issues/`.

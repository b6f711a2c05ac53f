# K33

**Found by:** a model listing the promises

**Open.** The manual's contradictions, X1 to X17, have not been gone through as a whole. Fixes rewrote the passages that
they touched, and the README's known issues list where the system falls short.

**Test:** None, since it is about text.

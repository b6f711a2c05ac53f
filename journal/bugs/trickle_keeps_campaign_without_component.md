# trickle_keeps_campaign_without_component

**Found by:** a model testing the fixes to the fit

**Open.** One stray flow a second can keep a small campaign from getting a component for a long time.

**Cause:** A full refresh needs growth, or a pause of 2 s in all traffic.

0.4.0 has it too.

# rot_changes_spilled_events

Found by a model testing the fixes of memory. One bit rotted in the file that held a node's old events. The node served the changed event, stored it in its next snapshot, and passed it on to a node with a new disk.

- **Cause.** Old events and cursors had just been allowed to spill. They stay there for the life of the process, and had no checksum.
- **Fix.** Both are read through `ColdView`, which has one. A mismatch ends the process, and its next start reads the control log. The map's index has its own copies of the keys.
- **Rerun.** The script now stops at the node that has ended, and so gives no verdict.
- **Left.** Other spilled blocks, such as cells and rows, have no checksum.
- **Test.** `PackedMap.APageThatHasRottedIsNeitherReadNorSaved`. Events have none of their own, since the finder's script needs a loop device.

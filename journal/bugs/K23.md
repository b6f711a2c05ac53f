# K23

**Found by:** the measurements of release 0.4.0

**How it showed:** Resident memory doubled in a soak of 40 minutes with no restarts.

**Cause:** It is no leak. `khugepaged` makes a large page whole again if any of it is in use, and jemalloc does not learn of that. So resident memory tends to all the address space that the
allocator has ever used, which was 1,000 to 1,100 MiB here, about where the first soak had ended. Only idle and nearly full nodes were guarded against that.

We ran that soak again (`--soak-scale bulk --soak-episodes lossy_network`), and sampled jemalloc's figures beside the kernel's. Other programs kept `khugepaged` busy for most of the hour, which hid
the growth. So in two more soaks a script did its work for these nodes alone: `MADV_COLLAPSE` on eight pages every 10 s. These are medians of ten minutes, in MiB, for five nodes.

| Soak | Anonymous memory, by the kernel | Resident, by jemalloc | Allocated |
|---|---|---|---|
| Before | 532, 561, 596, 577, 590, 686 | 517 to 576 | 303 to 352 |
| Before, with no large pages | 499, 522, 509 | 526 to 562 | 307 to 326 |
| Before, with the script | 606, 688, 724, 757 | 548 to 588 | 295 to 339 |
| Fixed, with the script | 584, 655, 663 | 534 to 562 | 301 to 325 |

**Fix:** A node uses no large pages while it holds over an eighth and 24 MiB more than its allocator knows of. The gaps that were filled go back once the allocator has used them again.

**Test:** `LargePages.ABusyNodeUsesNoneWhileItHoldsMuchThatItsAllocatorDoesNotKnowOf`. The soak itself checks the level from 900 s on.

**Cost:** Page faults are dearer meanwhile. We did not time that.

**What is left:** None of these soaks doubled, and the fixed one ran for only half an hour. It has not been run on an otherwise idle machine.

# The time that a build takes

## The problem

All targets took 51 minutes of processor time, and two thirds of that was a fixed cost for each of about 940 files. With nine checkouts on one machine, everybody waited for the compiler.

## What was tried

| Option | Result |
|---|---|
| CMake's precompiled headers, for the standard library, Abseil, fmt, spdlog and GoogleTest (ac4bef0a) | A file with none of our headers takes 0.03 s. But the header's bytes hold the build folder's path, and ccache hashes them: **30 hits in 3,165 calls** across nine checkouts, and a load of 170 |
| The same header made by a command of our own, from the root folder | The same bytes everywhere. With `/dev/null` as its input ccache still missed, since it gives up on a dependency that is no regular file. With a header of Boost as the input, 14 of 14 hit. Chosen |
| A second header with `ledger.h`, made with `-relocatable-pch` | Its bytes still differed between two checkouts, and `#pragma once` took the other checkout's files for new ones. Dropped |

I should have checked the first one in two checkouts before anybody relied on it. That cost about a quarter of an hour on every core.

## What is left

Our own headers are now the fixed cost. Single files under load, in processor seconds:

| File | All | Share in the front end | Its largest parts |
|---|---|---|---|
| `findings/routine.cc` | 2.1 | 88% | Classes of `tensor` |
| `ledger/history_book.cc` | 5.7 | 69% | `findings::Book`, and encoders that inline members instantiate |
| `serve/cluster_routes.cc` | 6.6 | 92% | The same |
| `engine/window/retention.cc` | 11.9 | 67% | The same, and the variant `Record` |

About 250 files include the whole ledger. Moving the books' `write` and `read` out of their headers, and keeping `Record` out of `ledger.h`, are the next steps.

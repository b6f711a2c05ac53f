# The size of the source in 0.8.0

## The problem

The redesigns of 0.8.0 were to delete about 8,000 lines. **The source grew by 20,300 instead,** from 145,745 lines at 29e4a275 to 166,034 at 722f9a4c. That counts `.cc` and `.h` files under `src/`, less `*_test.cc`.

| Folder | 0.7.0 | 722f9a4c | What came |
|---|---|---|---|
| `findings` | 10,693 | 15,742 | Patterns are 3,400 of it |
| `tools` | 33,256 | 37,070 | Unsure rows, parsing on threads, RELP and new commands |
| `serve` | 7,437 | 9,708 | Bound tokens, filters and sign-in |
| `engine` | 11,506 | 13,007 | Jobs, chained saves and deferred recovery |
| `tensor` | 12,915 | 14,046 | |
| `access`, `networks`, `web` | 589 | 2,335 | Sign-in and the table of networks |
| `cp` | 13,530 | 13,401 | The search on a core, in place of 13 moves |
| All others | 55,819 | 60,725 | |

## Where we looked

| Method | Found |
|---|---|
| Runs of six lines that stand twice | 215 pairs, of which 201 are alike only in shape: lists of constants, fields or includes. The equal ones are tests, and the frozen structs of old formats, which must not follow today's. Nothing was merged |
| Every program built with `-O0 -ffunction-sections` and linked with `--gc-sections`, and its symbols compared with the objects' | About 35 functions of the product that `tidecp` lacks. Most are how a test looks into a class, or a test's oracle |
| Inline members with no symbol in those programs, and names that occur once or are only assigned | Four accessors and a hash. Other unread fields hold a place in a stored format |
| Code for releases before 0.7.0 | All but some tens of lines reads released data: 1,000 lines of old ledgers, and 550 that keep an old log from counting again. It stays |

| Deleted | Lines |
|---|---|
| Seven timing programs that nothing runs: `ledger_bench`, `rows_bench`, `log_bench`, `team_bench`, `sealed_bench`, `generator_speed` and `generator_census`. 722f9a4c has them | 692 |
| Functions that no program calls | 59 |
| `sealed::scan`, with the half of a test that called only it | 54 |
| Accessors | 6 |

By the count above that is 789 lines, and only a hundred of them were in the product's libraries.

## Wrong guesses

- That the redesigns had left much behind. They had deleted what they replaced, and the growth is features.
- That a function which the linker drops can go. Two that we deleted came back, since a test's oracle needs them.

A shorter source now needs a narrower product. The largest part that the main job does not need is `ingest` with its parsers, at 18,000 lines.

# Errors have codes, and refusals have causes

## The problem

A refusal was an English sentence in the ledger. Twelve places decided by how it ended, and one ending was a suffix of another on purpose. The sender looked for words in the body of a 429. So no message could be reworded, and a program had nothing stable to read.

## Options

| Question | Option | Outcome |
|---|---|---|
| How an error is named | One enum of all causes | Rejected. It would live in `base/error.h`, and each new cause would rebuild everything |
| | **A constant `ErrorKind` beside its thrower** | Kept. An error without one gets a name by its status |
| How the name crosses a call | A new field before the text | Rejected. A node of 0.7.0 would print it as part of the text |
| | **After the text and a zero byte** | Kept. 0.7.0 reads the text through `what()`, which ends there |
| How the ledger holds the cause | Keep the sentence, and decode it in one place | Rejected. It needs no new record, but freezes the words for good |
| | A second version of the book `backlog` | Rejected. A book's version is written at every level, so 0.7.0 could not read a snapshot in mid-upgrade |
| | **The record `RefuseFor` and the book `refusal`, at level 8** | Kept |

## What still reads words

Two functions, both only for what 0.7.0 sends: `cause_in_text` for a `Refuse` record, and `received_error` for an error with no name. `LimitsTest` checks that each text of the leader still decodes to its cause.

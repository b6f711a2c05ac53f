# Having the compiler check the node's lock

## The problem

A node's tasks share [one lock](concurrency.md). Most code is a task, and holds it from its first line. But the services run on clients' threads, and the engine's loop and jobs run inside `unlocked`.
There only a comment said which fields need the lock. The simulation cannot see a slip, since its fibers switch only where they wait. It and the real lock check only that signals are used under the lock.

## Options

| Option | Verdict |
|---|---|
| Annotate all shared state, as LevelDB does | Not built. Nearly every function of consensus, the stores and the leader would carry the same mark, and none of them is where a slip is likely |
| Assert the lock at run time in `Ledger::state()` | Not built. Many classes keep a reference to the state, and would never pass the assertion again |
| **Annotate what the unlocked code holds** | Built, with clang's `-Wthread-safety` |

The guarded fields are those of the services and `VersionView`, the ledger, log, teams, writer and reader of `engine::Site`, the workshop's progress and conductor, and the caches of sealed files and of the history.

## What it found

The first compile gave 502 warnings in 59 files. Seventeen of those files are tasks that use a `Site`, and now say so in one line. Most other warnings were in lambdas given to `locked`, which clang judges as functions of their own, so each needs the mark.
The rest were in functions and callbacks that are called under the lock. We marked those, and the compiler then checked their direct callers. **No use without the lock turned up,** but for one that is meant: the named tokens have a mutex of their own.

## What it cannot see

- A marked lambda that goes into a `std::function` or a `FunctionRef` may be called from anywhere. The mark is its author's claim.
- A reference that is taken under the lock, and used after it.
- An `unlocked` body within one of the seventeen files, or within a class that has no guarded fields.

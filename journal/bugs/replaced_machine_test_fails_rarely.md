# replaced_machine_test_fails_rarely

`TcpNetworkTest.AReplacedMachineThatCalledLastDoesNotKeepTheAddress` failed once in a whole run of CI, at a load of about 100: the successor heard nothing for 40 s. `src/env` was as in 0.7.0. It then passed 2,400 times in 16 processes side by side.

- **Cause, from the code.** The 40 s are two waits of 20, so the successor's one message was lost. The old machine's call closes the successor's connection, and a busy successor can write to it before it has noticed. The network may lose messages, and nodes send again.
- **Fix.** The test sends until one message has arrived, and then demands the same as before. Nobody else has reviewed that.

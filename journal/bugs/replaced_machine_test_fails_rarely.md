# replaced_machine_test_fails_rarely

`TcpNetworkTest.AReplacedMachineThatCalledLastDoesNotKeepTheAddress` failed once in a whole run of CI, at a load of about 100: the successor heard nothing for 40 s. `src/env` was as in 0.7.0. It then passed 2,400 times in 16 processes side by side.

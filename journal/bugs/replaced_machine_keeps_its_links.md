# replaced_machine_keeps_its_links

Group 4.5. Found by a model testing wide clusters. When a replaced machine came back after a partition, some nodes went on sending to it, and stayed `slow`.

- **Cause.** A greeting changed a peer's address and hung up nothing. When the log then named that address, it was no change, so nothing was hung up either.
- **Fix.** A `Link` remembers the address that it dialled. Any other address ends its connection, or its dial under way, whoever told it.
- **Test.** `TcpNetworkTest.AConnectionToAReplacedMachineEndsWhenItsReplacementCalls`.
- **Cost.** A peer that advertises another address than it is listed under is dialled once more, at its first call.

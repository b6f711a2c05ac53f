# second_address_is_never_tried

Group 4.5. Found by a model testing storage and links. A node whose name's first address dropped packets was never reached.

- **Cause.** One deadline covered the whole list, and closing the socket ended Asio's walk through it.
- **Fix.** Each endpoint gets its own socket and deadlines, for the greeting too. The last that worked comes first.
- **Test.** `TcpNetworkTest.ANamesSecondEndpointIsTriedIfItsFirstIsSilent`.
- **Cost.** A lane's first dial waits 1.8 s for each silent address before the one that works.

# live_topic_turns_replies_into_a_scan

Found by a model that tested 0.8.0. In a busy topic that was read live, 543 of 1,200 calls between like ports counted from the server.

- **Cause.** Each time that the reader caught up, it ended all waits, however short they had been.
- **Fix.** A pause ends only those that have lasted 2 s by the reader's clock. That holds for pipes and followed files too. It also replaces the topic's own limit of 30 s, which ended young waits with the old ones.
- **Test.** `ALiveReplyWaitsForItsRequestThroughAPause`.

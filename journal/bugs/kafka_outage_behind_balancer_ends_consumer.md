# kafka_outage_behind_balancer_ends_consumer

Found by a model that tested 0.8.0. With a TLS broker behind a balancer, an outage ended the consumer after 20 s.

- **Cause.** librdkafka reports a close during the handshake as an error of TLS, which passed for a refusal.
- **Fix.** A connection that is lost or times out during a handshake or a login is waited out. Only the error's words tell, since the codes are the same.
- **Test.** `test_a_balancer_with_no_broker_is_no_refusal`.

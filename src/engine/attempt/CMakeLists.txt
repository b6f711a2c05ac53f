tidecp_folder(engine_attempt USES cp intake ledger versions TEST_USES sim)

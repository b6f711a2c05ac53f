tidecp_folder(engine_attempt USES cp_search intake ledger versions TEST_USES sim)

tidecp_folder(engine_attempt USES cp_search history intake ledger objects versions TEST_USES sim)

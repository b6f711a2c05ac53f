tidecp_folder(engine_balance USES engine_attempt TEST_USES sim study)

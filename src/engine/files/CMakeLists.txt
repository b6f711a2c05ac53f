tidecp_folder(engine_files USES ledger objects sealed TEST_USES sim)

tidecp_folder(engine USES cp intake ledger versions TEST_USES sim study)

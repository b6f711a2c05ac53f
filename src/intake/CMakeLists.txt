tidecp_folder(intake USES ledger tensor TEST_USES sim)

tidecp_folder(objects USES fragments ledger TEST_USES sim)

tidecp_folder(intake USES ledger tensor)

tidecp_folder(leader USES ledger health)

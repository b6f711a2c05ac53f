tidecp_folder(backup_tool USES ledger os client)

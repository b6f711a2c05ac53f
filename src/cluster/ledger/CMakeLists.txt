tidecp_folder(ledger USES consensus fragments partition versions findings)

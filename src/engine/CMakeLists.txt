tidecp_folder(engine USES cp intake ledger versions)

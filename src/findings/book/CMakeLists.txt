tidecp_folder(findings_book USES findings)

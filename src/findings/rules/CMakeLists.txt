tidecp_folder(findings_rules USES findings_book TEST_USES study)

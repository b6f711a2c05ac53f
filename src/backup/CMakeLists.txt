tidecp_folder(backup USES engine_attempt)

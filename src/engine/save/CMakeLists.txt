tidecp_folder(engine_save USES engine_attempt)

tidecp_folder(engine_model USES engine_attempt)

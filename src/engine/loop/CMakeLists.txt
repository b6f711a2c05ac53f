tidecp_folder(engine_loop USES engine_patterns)

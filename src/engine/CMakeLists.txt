tidecp_folder(engine USES engine_loop)

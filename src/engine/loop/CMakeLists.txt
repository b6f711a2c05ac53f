tidecp_folder(engine_loop USES engine_jobs)

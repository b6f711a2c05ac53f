tidecp_folder(engine_model USES engine_attempt TEST_USES sim study)

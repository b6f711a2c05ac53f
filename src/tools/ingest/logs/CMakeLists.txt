tidecp_folder(ingest_logs USES ingest_series)

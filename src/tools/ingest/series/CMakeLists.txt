tidecp_folder(ingest_series USES ingest_watch)

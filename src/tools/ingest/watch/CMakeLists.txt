tidecp_folder(ingest_watch USES ingest_send)

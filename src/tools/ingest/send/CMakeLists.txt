tidecp_folder(ingest_send USES ingest_read client)

tidecp_folder(flows USES tensor absl::strings absl::time)

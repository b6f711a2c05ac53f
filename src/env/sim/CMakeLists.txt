tidecp_folder(sim USES env Boost::context)

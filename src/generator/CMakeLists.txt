tidecp_folder(generator USES flows Boost::json)

find_package(OpenSSL REQUIRED)
tidecp_folder(client USES flows Boost::json Boost::url OpenSSL::SSL)

find_package(OpenSSL REQUIRED)
tidecp_folder(access USES base absl::strings Boost::json OpenSSL::Crypto TEST_USES sim)

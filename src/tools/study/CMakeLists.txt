find_package(CLI11 REQUIRED)
tidecp_folder(study USES cp_search sealed bench client generator flows CLI11::CLI11)

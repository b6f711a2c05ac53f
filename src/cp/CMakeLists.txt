find_package(Eigen3 REQUIRED NO_MODULE)
tidecp_folder(cp USES base tensor partition factors Eigen3::Eigen)

tidecp_folder(generator USES flows Boost::json)
# Fused multiply-adds would make a stream differ between processors.
target_compile_options(generator PRIVATE -ffp-contract=off)

tidecp_folder(fuzz USES node serve sim sealed ingest forward)
# See target.cc.
target_link_options(fuzz INTERFACE -Wl,--wrap=XXH3_64bits_withSeed,--wrap=XXH3_64bits_withSeed_dispatch)
target_compile_definitions(fuzz_test PRIVATE TIDECP_CASES="${CMAKE_CURRENT_SOURCE_DIR}/cases")

if(TIDECP_FUZZ)
  add_executable(fuzzer libfuzzer.cc)
  target_link_libraries(fuzzer PRIVATE fuzz)
  target_link_options(fuzzer PRIVATE -fsanitize=fuzzer)
endif()

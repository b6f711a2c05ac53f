tidecp_folder(sealed USES flows env TEST_USES sim)
target_compile_definitions(sealed_test PRIVATE RELEASED="${PROJECT_SOURCE_DIR}/tests/released")

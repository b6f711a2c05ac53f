# tidecp_folder(NAME USES targets... [TEST_USES targets...] [TEST_SHARDS count])
#
# Builds the folder's sources as the library NAME, its *_test.cc files as the program NAME_test,
# and each *_main.cc as a program named after the file. With TEST_SHARDS, ctest runs the tests
# in that many parts, side by side.
function(tidecp_folder name)
  cmake_parse_arguments(arg "" "TEST_SHARDS" "USES;TEST_USES" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  file(GLOB tests CONFIGURE_DEPENDS *_test.cc)
  file(GLOB mains CONFIGURE_DEPENDS *_main.cc)
  list(FILTER sources EXCLUDE REGEX "_(test|main)\\.cc$")

  if(sources)
    add_library(${name} STATIC ${sources})
    target_link_libraries(${name} PUBLIC ${arg_USES})
    use_precompiled(${name} common)
  else()
    add_library(${name} INTERFACE)
    target_link_libraries(${name} INTERFACE ${arg_USES})
  endif()

  if(tests)
    add_executable(${name}_test ${tests})
    target_link_libraries(${name}_test PRIVATE ${name} ${arg_TEST_USES} GTest::gmock
                                               GTest::gtest_main)
    use_precompiled(${name}_test common_of_tests)
    if(arg_TEST_SHARDS)
      math(EXPR last "${arg_TEST_SHARDS} - 1")
      foreach(shard RANGE ${last})
        add_test(NAME ${name}.${shard} COMMAND ${name}_test)
        set_property(TEST ${name}.${shard} PROPERTY ENVIRONMENT GTEST_SHARD_INDEX=${shard}
                                                    GTEST_TOTAL_SHARDS=${arg_TEST_SHARDS})
      endforeach()
    else()
      add_test(NAME ${name} COMMAND ${name}_test)
    endif()
  endif()

  foreach(main IN LISTS mains)
    get_filename_component(program ${main} NAME_WE)
    string(REGEX REPLACE "_main$" "" program ${program})
    add_executable(${program} ${main})
    target_link_libraries(${program} PRIVATE ${name})
    use_precompiled(${program} common)
  endforeach()
endfunction()

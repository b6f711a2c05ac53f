find_package(Eigen3 REQUIRED NO_MODULE)
tidecp_folder(cp USES base tensor partition factors Eigen3::Eigen)

# Runs a folder's tests a second time, with nonnegative factors in their replays.
function(test_nonnegative name shards)
  math(EXPR last "${shards} - 1")
  foreach(shard RANGE ${last})
    add_test(NAME ${name}.nonnegative.${shard} COMMAND ${name}_test)
    set_property(TEST ${name}.nonnegative.${shard} PROPERTY ENVIRONMENT
                 TIDECP_TEST_FACTORS=nonnegative GTEST_SHARD_INDEX=${shard} GTEST_TOTAL_SHARDS=${shards})
  endforeach()
endfunction()

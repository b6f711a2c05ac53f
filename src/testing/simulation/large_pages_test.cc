#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

using LargePages = Scenario;

TEST_F(LargePages, ABusyNodeUsesNoneWhileItHoldsMuchThatItsAllocatorDoesNotKnowOf) {
  const auto uses_them = std::make_shared<bool>(true);
  Plan plan = calm_plan(1);
  plan.options.memory_limit_bytes = uint64_t{4} << 30;
  plan.options.allocator_bytes = [] { return 100 << 20; };
  plan.options.use_large_pages = [uses_them](bool wanted) { *uses_them = wanted; };
  found(plan);
  clients().start();
  for (const auto& [resident_mb, wanted] : {std::pair(120, true), {200, false}, {120, true}}) {
    cluster().machine(0).conditions().memory_bytes = resident_mb << 20;
    world().run_for(5s);
    EXPECT_EQ(*uses_them, wanted) << resident_mb;
  }
}

}  // namespace
}  // namespace tidecp::simulation

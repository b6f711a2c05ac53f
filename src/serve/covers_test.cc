#include "serve/covers.h"

#include <gtest/gtest.h>

#include <boost/json.hpp>
#include <random>

namespace tidecp::serve {
namespace {

Coverage parse(std::string_view members) {
  return boost::json::value_to<Coverage>(boost::json::parse(fmt::format("{{{}}}", members)));
}

TEST(Covers, UpdatesGiveTheSameTextAsAFreshStart) {
  std::mt19937_64 random(1);
  Coverage all;
  Covers covers;
  EXPECT_EQ(covers.all(), "");
  for (uint64_t step = 0; step < 200; ++step) {
    Coverage changed;
    for (uint64_t left = random() % 4; left > 0; --left) {
      std::string name;
      for (uint64_t size = 1 + random() % 3; size > 0; --size) name += R"(a!"\:)"[random() % 5];
      all[name].emplace_back(3 * step, 3 * step + 1);
      if (random() % 4 == 0) all[name].clear();
      changed[name] = all[name];
      if (all[name].empty()) all.erase(name);
    }
    covers = covers.with(changed);
    ASSERT_EQ(covers.all(), Covers().with(all).all());
    ASSERT_EQ(parse(covers.all()), all);
    const auto is_wanted = [](std::string_view name) { return name.size() == 2; };
    Coverage some = all;
    std::erase_if(some, [&](const auto& it) { return !is_wanted(it.first); });
    ASSERT_EQ(parse(covers.only(is_wanted).all()), some);
  }
}

}  // namespace
}  // namespace tidecp::serve

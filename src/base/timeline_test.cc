#include "base/timeline.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "base/error.h"

namespace tidecp::timeline {
namespace {

using testing::ContainsRegex;
using testing::ElementsAre;

TEST(Timeline, ChargesAWaitToThePhaseThatHeldIt) {
  const std::string path = fmt::format("{}/timeline-{}", testing::TempDir(), getpid());
  const Phase too_early("early", 0, 0);
  EXPECT_THROW(start(path + "/in-no-folder", 7), Error);
  start(path, 7);
  {
    Phase phase("first", 2, 3);
    phase.go_on_to("second");
    const Wait wait(Cause::kDisk);
    std::this_thread::sleep_for(2ms);
  }
  std::vector<std::string> lines;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) lines.push_back(line);
  std::filesystem::remove(path);
  EXPECT_THAT(lines, ElementsAre("[", ContainsRegex(R"("first".*"pid":7.*"number":3.*"disk":0,)"),
                                 ContainsRegex(R"("second".*"disk":[0-9]{4,},"lock":0)")));
}

}  // namespace
}  // namespace tidecp::timeline

#include "tools/parsers/tally.h"

#include <fmt/format.h>

namespace tidecp::parsers {

std::string describe(const Tally& tally) {
  std::string text;
  const auto mention = [&](uint64_t count, std::string_view what) {
    if (count > 0) text += fmt::format(", {} {}", count, what);
  };
  mention(tally.portless, "left out for having no port (ICMP and the like)");
  mention(tally.replies, "left out as replies");
  mention(tally.repeats, "left out as further records of a connection");
  mention(tally.zeros, "left out for a count of zero");
  mention(tally.others, "left out as records other than connections");
  mention(tally.broken, "broken");
  mention(tally.left, "left for a later run, since the log may be unfinished");
  if (tally.sampled > 0) text += "; the input is sampled, so it lacks some connections";
  return text;
}

}  // namespace tidecp::parsers

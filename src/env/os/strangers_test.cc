#include "env/os/strangers.h"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>

namespace tidecp::os {
namespace {

TEST(Strangers, OverdueOnesAreClosedOnlyOnceNoMemberGetsThrough) {
  asio::io_context context;
  Strangers strangers;
  std::vector<std::shared_ptr<Connection>> callers;
  std::vector<Strangers::Ticket> tickets;
  strangers.note_member(1h);
  while (strangers.make_room()) {
    callers.push_back(std::make_shared<Connection>(tcp::socket(context, tcp::v4())));
    tickets.push_back(strangers.add(callers.back(), 0s));
  }
  const auto closed = [&] {
    context.restart();
    context.poll();
    return std::ranges::count_if(callers, [](const auto& it) { return !it->socket().is_open(); });
  };
  EXPECT_EQ(closed(), 0);

  strangers.note_member(0s);
  EXPECT_FALSE(strangers.make_room());
  EXPECT_EQ(closed(), callers.size() / 2);
}

}  // namespace
}  // namespace tidecp::os
